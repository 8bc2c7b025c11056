//! A running node's [`SyncClock`], which its links, its log's writer and its check share.

use std::{
    collections::BTreeMap,
    fmt,
    ops::Range,
    sync::{
        Mutex, OnceLock,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
};

use super::{Hearsay, SyncClock};
use crate::{NodeId, Timestamp, placement::ShardMap};

/// A disk remembers exactly how this many of its runs ended. Earlier runs count as lost.
const KEPT_GAPS: usize = 1024;
/// A gap is at least this wide, so that it covers the rest of a run that was lost.
const MIN_GAP: u64 = 1 << 28;
const PAGE: usize = 1 << u8::BITS;

/// The highest known count of each node's synced writes, each in a slot that it keeps for the whole run.
///
/// Every count that is heard is kept, whether or not the map names its node yet. It is raised before any
/// message that depends on it is handed to another thread, so the hand-over orders the two.
pub struct SyncCounts {
    pages: [OnceLock<Box<Page>>; PAGE],
    /// Locked only when a link first mentions a node.
    numbers: Mutex<BTreeMap<NodeId, u16>>,
    /// The size of that.
    taken: AtomicUsize,
    own: Mutex<OwnWrites>,
    /// The counts between the disk's last and this run's first.
    opening_gap: Range<u64>,
    /// The highest count of each kind of [`LostWrite`] that has been heard.
    heard_losses: [AtomicU64; 2],
    /// The [sum](SyncCounts::sum_of_heard) of what the disk has last been given.
    stored_sum: AtomicU64,
    /// It has been given that since it last [looked for news](SyncCounts::store_if_idle).
    has_stored: AtomicBool,
}

/// When a node made a write that its disk no longer has. Only runs that wrote entries count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LostWrite {
    /// In the disk's last run or before it.
    UpToLastRun,
    /// In a run that the disk knows nothing of.
    InLaterRun,
}

/// Every packet reads every count, so those lie side by side.
struct Page {
    counts: [AtomicU64; PAGE],
    have_left: [AtomicBool; PAGE],
    owners: [OnceLock<Owner>; PAGE],
}

struct Owner {
    node: NodeId,
    /// What was known before the count last crossed a gap.
    former_count: AtomicU64,
    was_member: AtomicBool,
}

/// A place in a page that has been taken.
struct Slot<'a> {
    node: NodeId,
    count: &'a AtomicU64,
    former_count: &'a AtomicU64,
    was_member: &'a AtomicBool,
    has_left: &'a AtomicBool,
}

impl Page {
    #[cold]
    fn new() -> Box<Page> {
        Box::new(Page {
            counts: [const { AtomicU64::new(0) }; _],
            have_left: [const { AtomicBool::new(false) }; _],
            owners: [const { OnceLock::new() }; _],
        })
    }

    #[inline]
    fn slot(&self, nth: usize) -> Option<Slot<'_>> {
        let Owner { node, former_count, was_member } = self.owners[nth].get()?;
        let (count, has_left) = (&self.counts[nth], &self.have_left[nth]);
        Some(Slot { node: *node, count, former_count, was_member, has_left })
    }
}

#[derive(Default)]
struct OwnWrites {
    last: u64,
    next: u64,
    gaps: Vec<Range<u64>>,
    has_unstored_gap: bool,
    stored_losses: [u64; 2],
}

impl OwnWrites {
    fn skip_to(&mut self, next: u64) {
        self.gaps.push(self.next..next);
        if self.gaps.len() > KEPT_GAPS {
            self.gaps[0].start = self.gaps.remove(0).start;
        }
        (self.next, self.has_unstored_gap) = (next, true);
    }
}

/// What one write to the replicas' logs stores.
pub struct Stamp {
    /// The write's own count. Nobody may hear it until the write is [synced](SyncCounts::synced).
    pub count: u64,
    /// Every known count, with that one.
    pub counts: Vec<(NodeId, u64)>,
    /// All of the disk's [gaps](SyncClock::gaps), if they have changed.
    pub gaps: Option<Vec<Range<u64>>>,
    /// The disk's [losses](SyncClock::losses), if they have changed.
    pub losses: Option<[u64; 2]>,
}

impl SyncCounts {
    const OWN: u16 = 0;

    /// Begins a run of `node`, whose disk holds `stored`. Its counts begin at the wall time, and so are
    /// usually above those of any runs that the disk has forgotten.
    pub fn begin(node: NodeId, stored: &SyncClock, wall: Timestamp) -> SyncCounts {
        let last = stored.counts.get(&node).copied().unwrap_or(0);
        let next = last + 1;
        let (gaps, stored_losses) = (stored.gaps.clone(), stored.losses);
        let mut own = OwnWrites { last, next, gaps, has_unstored_gap: false, stored_losses };
        let opening_gap = next..wall.0.max(next + MIN_GAP);
        own.skip_to(opening_gap.end);
        let counts = SyncCounts { own: Mutex::new(own), opening_gap, ..SyncCounts::default() };
        counts.slot_for(node);
        let stored_counts = stored.counts.clone().into_iter().collect();
        // mutant: told_loss_forgotten
        counts.recall(&Hearsay { counts: stored_counts, losses: stored.losses });
        counts
    }

    /// The slot of a node's count. If all 65,536 are taken, whatever depends on the count must be dropped.
    pub fn slot_for(&self, node: NodeId) -> Option<u16> {
        let mut numbers = self.numbers.lock().expect("not poisoned");
        if let Some(&number) = numbers.get(&node) {
            return Some(number);
        }
        let number = u16::try_from(numbers.len()).ok()?;
        let ((page, nth), (former_count, was_member)) = (self.place(number), Default::default());
        page.owners[nth].get_or_init(|| Owner { node, former_count, was_member });
        numbers.insert(node, number);
        self.taken.store(numbers.len(), Release);
        Some(number)
    }

    #[inline]
    fn place(&self, number: u16) -> (&Page, usize) {
        let [page, nth] = number.to_be_bytes().map(usize::from);
        (self.pages[page].get_or_init(Page::new), nth)
    }

    #[inline]
    fn slot(&self, number: u16) -> Option<Slot<'_>> {
        let (page, nth) = self.place(number);
        page.slot(nth)
    }

    fn slots(&self) -> impl Iterator<Item = (u16, Slot<'_>)> {
        let pages = self.pages.iter().map_while(OnceLock::get);
        let places = pages.flat_map(|page| (0..PAGE).map(|nth| page.slot(nth)));
        (0..=u16::MAX).zip(places.map_while(|slot| slot))
    }

    /// Forgets the counts of the nodes that have left this map.
    pub fn track(&self, map: &ShardMap) {
        for (_, slot) in self.slots().filter(|&(number, _)| number != SyncCounts::OWN) {
            let is_member = map.members.contains_key(&slot.node);
            let was_member = slot.was_member.fetch_or(is_member, Relaxed);
            slot.has_left.store(was_member && !is_member, Relaxed);
        }
    }

    /// Learns of a count. Most are known already, and then the cache line stays shared.
    #[inline]
    pub fn raise(&self, slot: u16, count: u64) {
        let (page, nth) = self.place(slot);
        if count > page.counts[nth].load(Relaxed) || slot == SyncCounts::OWN {
            self.learn(slot, count);
        }
    }

    fn learn(&self, slot: u16, count: u64) {
        let is_own = slot == SyncCounts::OWN;
        let Some(slot) = self.slot(slot) else { return };
        let known = slot.count.load(Relaxed);
        if is_own && !(self.opening_gap.end..=known).contains(&count) && self.has_lost(count) {
            let lost = match count.checked_sub(self.opening_gap.start) {
                None | Some(..MIN_GAP) => LostWrite::UpToLastRun,
                Some(_) => LostWrite::InLaterRun,
            };
            self.heard_losses[lost as usize].fetch_max(count, Relaxed);
        }
        if count > known {
            // The known count may be some way into the gap.
            if count - known > MIN_GAP / 2 {
                slot.former_count.fetch_max(known, Relaxed);
            }
            slot.has_left.store(false, Relaxed);
            slot.count.fetch_max(count, Relaxed);
        }
    }

    /// How many slots are taken. They are numbered from zero.
    pub fn slot_count(&self) -> usize {
        self.taken.load(Acquire)
    }

    /// Whose count is in a slot that is taken.
    pub fn node(&self, slot: u16) -> NodeId {
        self.slot(slot).expect("the slot is taken").node
    }

    /// What the links pass on for a slot, which is zero if its node has left.
    pub fn count(&self, slot: u16) -> u64 {
        let [count] = self.row(slot);
        count
    }

    /// The same for `N` slots. That is a power of two up to 256, and the first slot is a multiple of it.
    #[inline]
    pub fn row<const N: usize>(&self, first: u16) -> [u64; N] {
        let (page, first) = self.place(first);
        let (counts, have_left) = (&page.counts[first..][..N], &page.have_left[first..][..N]);
        std::array::from_fn(|nth| {
            counts[nth].load(Relaxed) * u64::from(!have_left[nth].load(Relaxed))
        })
    }

    /// The last count that was heard of a node before its latest run, or zero. A link to that node passes
    /// it on first, since the latest count would hide that the node has lost this write.
    pub fn former_count(&self, slot: u16) -> u64 {
        self.slot(slot).map_or(0, |slot| slot.former_count.load(Relaxed))
    }

    /// The count of the latest such write of which some node has told this one, or zero.
    pub fn latest_heard(&self, lost: LostWrite) -> u64 {
        self.heard_losses[lost as usize].load(Relaxed)
    }

    fn losses(&self) -> [u64; 2] {
        self.heard_losses.each_ref().map(|count| count.load(Relaxed))
    }

    /// Learns of a count whose slot is not at hand.
    pub fn hear(&self, node: NodeId, count: u64) {
        self.slot_for(node).into_iter().for_each(|slot| self.raise(slot, count));
    }

    /// Each count that the links pass on, after its slot and its node.
    pub fn iter(&self) -> impl Iterator<Item = (u16, NodeId, u64)> {
        let kept = self.slots().filter(|(_, slot)| !slot.has_left.load(Relaxed));
        let counts = kept.map(|(number, slot)| (number, slot.node, slot.count.load(Relaxed)));
        counts.filter(|&(.., count)| count > 0)
    }

    /// Stamps a write, which gets a new count only if it has entries. So an old disk whose replicas all
    /// stay silent leaves no trace in the others' clocks, and the right one can be put back.
    pub fn stamp(&self, has_entries: bool) -> Stamp {
        let slot = self.slot(SyncCounts::OWN).expect("a run has begun");
        let mut own = self.own.lock().expect("not poisoned");
        // The others know a count of a lost run, which began at a later wall time than this one.
        let heard = slot.count.load(Relaxed);
        if heard >= own.next {
            own.skip_to(heard + MIN_GAP);
        }
        let mut gaps = None;
        if has_entries {
            (own.last, own.next) = (own.next, own.next + 1);
            gaps = std::mem::take(&mut own.has_unstored_gap).then(|| own.gaps.clone());
        }
        self.note_stored(self.sum_of_heard());
        // The others will store this write's count over the lost one, and then only this disk can tell.
        let losses = Some(self.losses())
            .filter(|&losses| std::mem::replace(&mut own.stored_losses, losses) != losses);
        let count = own.last;
        drop(own);
        let counts = self.others().chain([(slot.node, count)]);
        Stamp { count, counts: counts.collect(), gaps, losses }
    }

    fn others(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let others = self.iter().filter(|&(number, ..)| number != SyncCounts::OWN);
        others.map(|(_, node, count)| (node, count))
    }

    /// Changes whenever the node hears anything that it must not forget.
    fn sum_of_heard(&self) -> u64 {
        self.others().map(|(_, count)| count).chain(self.losses()).fold(0, u64::wrapping_add)
    }

    /// Calls `store` if there is news, and nothing has been stored since the last call. The disk calls this
    /// every [`Hearsay::CHECK_INTERVAL`], and `store` says whether it has succeeded.
    pub fn store_if_idle(&self, store: impl FnOnce(Hearsay) -> bool) {
        let sum = self.sum_of_heard();
        let is_due = !self.has_stored.swap(false, Relaxed) && sum != self.stored_sum.load(Relaxed);
        if is_due
            // mutant: hearsay_unstored
            && store(Hearsay { counts: self.others().collect(), losses: self.losses() })
        {
            self.note_stored(sum);
        }
    }

    fn note_stored(&self, sum: u64) {
        self.stored_sum.store(sum, Relaxed);
        self.has_stored.store(true, Relaxed);
    }

    /// Learns what an earlier run has stored. No link may have been opened yet.
    pub fn recall(&self, heard: &Hearsay) {
        heard.counts.iter().for_each(|&(node, count)| self.hear(node, count));
        for (known, &count) in self.heard_losses.iter().zip(&heard.losses) {
            known.fetch_max(count, Relaxed);
        }
        self.slots().for_each(|(_, slot)| slot.was_member.store(true, Relaxed));
        self.stored_sum.store(self.sum_of_heard(), Relaxed);
    }

    /// Lets the links pass on the count of a write that has been synced.
    pub fn synced(&self, count: u64) {
        self.raise(SyncCounts::OWN, count);
    }

    /// Whether this disk lacks the write that its node once announced with this count.
    pub fn has_lost(&self, count: u64) -> bool {
        let own = self.own.lock().expect("not poisoned");
        count >= own.next || own.gaps.iter().any(|gap| gap.contains(&count))
    }
}

/// The counts of a node that has no disk.
impl Default for SyncCounts {
    fn default() -> SyncCounts {
        let (numbers, own, opening_gap, heard_losses, stored_sum) = Default::default();
        SyncCounts {
            pages: [const { OnceLock::new() }; PAGE],
            numbers,
            taken: AtomicUsize::default(),
            own,
            opening_gap,
            heard_losses,
            stored_sum,
            has_stored: AtomicBool::default(),
        }
    }
}

impl fmt::Debug for SyncCounts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    fn write(counts: &SyncCounts, disk: &mut SyncClock) -> u64 {
        let stamp = counts.stamp(true);
        let count = stamp.count;
        disk.store(stamp);
        counts.synced(count);
        count
    }

    fn run(disk: &SyncClock, wall: u64) -> SyncCounts {
        SyncCounts::begin(NODE, disk, Timestamp(wall << 40))
    }

    #[test]
    fn a_lost_run_is_known_though_the_wall_clock_is_behind_its_start() {
        let mut disk = SyncClock::default();
        let kept = write(&run(&disk, 1), &mut disk);
        let lost = write(&run(&disk, 9), &mut disk.clone());
        let restored = run(&disk, 2);
        let before = write(&restored, &mut disk);
        assert!(restored.has_lost(lost));
        restored.hear(NODE, lost);
        let after = write(&restored, &mut disk);
        for counts in [restored, run(&disk, 3)] {
            let verdicts = [kept, before, after, lost, lost + 5].map(|it| counts.has_lost(it));
            assert_eq!(verdicts, [false, false, false, true, true]);
        }
    }

    #[test]
    fn a_node_notes_when_it_made_the_lost_writes_that_it_hears_of() {
        use LostWrite::{InLaterRun, UpToLastRun};
        let mut disk = SyncClock::default();
        let [first, last] = [1, 2].map(|wall| write(&run(&disk, wall), &mut disk));
        let later = write(&run(&disk, 3), &mut disk.clone());
        disk.store(run(&disk, 4).stamp(false));
        for (count, expected) in [
            (first, None),
            (last, None),
            (first + 1, Some(UpToLastRun)),
            (last + 1, Some(UpToLastRun)),
            (later, Some(InLaterRun)),
        ] {
            let counts = run(&disk, 5);
            write(&counts, &mut disk.clone());
            counts.hear(NODE, count);
            for lost in [UpToLastRun, InLaterRun] {
                let latest = if Some(lost) == expected { count } else { 0 };
                assert_eq!(counts.latest_heard(lost), latest, "{expected:?}");
            }
        }
    }

    #[test]
    fn no_number_of_restarts_hides_a_lost_write() {
        let mut disk = SyncClock::default();
        let kept = write(&run(&disk, 1), &mut disk);
        for restarts in 2..2 * KEPT_GAPS {
            let counts = run(&disk, 1);
            assert!(counts.has_lost(kept + 1));
            assert_eq!(counts.has_lost(kept), restarts > KEPT_GAPS);
            write(&counts, &mut disk);
        }
        assert_eq!(disk.gaps.len(), KEPT_GAPS);
    }

    #[test]
    fn news_is_stored_by_itself_only_if_no_write_has_stored_anything_lately() {
        let counts = run(&SyncClock::default(), 1);
        let look = |succeeds| {
            let mut found = None;
            counts.store_if_idle(|heard| found.replace(heard).is_none() && succeeds);
            found
        };
        counts.hear(NodeId(2), 7);
        counts.stamp(false);
        counts.hear(NODE, 5);
        let heard = Hearsay { counts: vec![(NodeId(2), 7)], losses: [5, 0] };
        let looks = [true, false, true, true, true].map(look);
        assert_eq!(looks, [None, Some(heard.clone()), Some(heard.clone()), None, None]);

        let next = run(&SyncClock::default(), 2);
        next.recall(&heard);
        assert_eq!(next.latest_heard(LostWrite::UpToLastRun), 5);
        assert!(next.iter().eq([(1, NodeId(2), 7)]));
    }

    #[test]
    fn every_count_that_is_heard_is_stored_though_no_map_names_its_node() {
        let counts = run(&SyncClock::default(), 1);
        (2..=1000).for_each(|node| counts.hear(NodeId(node), 7));
        assert_eq!(counts.stamp(true).counts.len(), 1000);
    }
}
