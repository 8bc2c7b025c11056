//! A map from groups, in which a lookup is two loads. Every message for a replica makes one.

use tallyport_model::GroupId;

/// It is kept in the order of the groups. A change takes time in proportion to its size.
pub(super) struct ByGroup<T> {
    entries: Vec<(GroupId, T)>,
    /// Where each group is in `entries`, or else a place beyond their end.
    places: Vec<u16>,
}

/// The map's own group has the highest number, and takes the first of the places.
#[inline]
fn index_of(group: GroupId) -> usize {
    group.0.wrapping_add(1).into()
}

impl<T> Default for ByGroup<T> {
    fn default() -> ByGroup<T> {
        ByGroup { entries: Vec::new(), places: Vec::new() }
    }
}

impl<T> ByGroup<T> {
    #[inline]
    pub fn get(&self, group: &GroupId) -> Option<&T> {
        Some(&self.entries.get(usize::from(*self.places.get(index_of(*group))?))?.1)
    }

    #[inline]
    pub fn get_mut(&mut self, group: &GroupId) -> Option<&mut T> {
        Some(&mut self.entries.get_mut(usize::from(*self.places.get(index_of(*group))?))?.1)
    }

    /// A small number that no other group has at present.
    #[inline]
    pub fn place_of(&self, group: GroupId) -> Option<usize> {
        self.places.get(index_of(group)).map(|&place| place.into())
    }

    /// Adds a group that it does not have.
    pub fn insert(&mut self, group: GroupId, value: T) {
        let place = self.search(group).expect_err("the group is new");
        self.entries.insert(place, (group, value));
        assert!(self.entries.len() < u16::MAX.into(), "a place would be taken for none");
        self.places.resize(self.places.len().max(index_of(group) + 1), u16::MAX);
        self.renumber_from(place);
    }

    pub fn remove(&mut self, group: &GroupId) -> Option<T> {
        let place = self.search(*group).ok()?;
        let (_, value) = self.entries.remove(place);
        self.places[index_of(*group)] = u16::MAX;
        self.renumber_from(place);
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&GroupId, &T)> {
        self.entries.iter().map(|(group, value)| (group, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&GroupId, &mut T)> {
        self.entries.iter_mut().map(|(group, value)| (&*group, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    fn search(&self, group: GroupId) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&group, |(group, _)| *group)
    }

    fn renumber_from(&mut self, first: usize) {
        for (place, (group, _)) in self.entries.iter().enumerate().skip(first) {
            self.places[index_of(*group)] = place as u16;
        }
    }
}
