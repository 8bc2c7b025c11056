//! Choosing fields of a large hash or set fairly, without loading the rest.
//!
//! Rows are ordered by a hash of their names, so the gaps between them vary, and the first row after a
//! random place would be as likely as its gap is wide. A *probe* is rejection sampling instead. It takes
//! a random window of places and a random rank, and hits only if the window has a row of that rank.
//! Every row is then hit with the same chance, and each probe is independent of the others.
//!
//! The choice depends only on the step and on the key's contents, never on what happens to be in
//! memory. So an intent's replay pops the members that its evaluation returned, on any leader.

use fastrand::Rng;
use tallyport_model::{Blob, HashSet, coverage, step::Reason};

use crate::{
    eval::ordered::RowWork,
    limits::eval_probe::{
        MAX_HITS, MAX_LISTED, MAX_LOADS, MAX_MEASURED_BYTES, MEASURED_ROWS, PAGE_ROWS, RANKS,
        ROWS_PER_HIT, WINDOW_ROWS,
    },
    mvcc::{
        header::Value,
        key::{Key, Part},
        overlay::{Overlay, Pool},
    },
    row_keys::FieldKey,
};

/// About how many of a large collection's fields a draw of so many loads.
pub fn rows_loaded(count: u64, value: &Value) -> u64 {
    match count as usize {
        many if many > MAX_HITS.get() && value.fields() > MAX_LISTED.get() => {
            count.saturating_mul(2)
        }
        _ if has_long_values(value) => count.saturating_mul(ROWS_PER_HIT),
        _ => count.saturating_mul(ROWS_PER_HIT).saturating_add(MEASURED_ROWS as u64),
    }
}

/// Whether it is cheaper to load a collection whole than to load the probes for so many fields.
pub fn loads_whole(count: u64, value: &Value) -> bool {
    value.fields() <= MAX_LISTED.get()
        && value.fields() as u64 <= count.saturating_mul(ROWS_PER_HIT)
}

fn has_long_values(value: &Value) -> bool {
    value.bytes() > value.fields() * MAX_MEASURED_BYTES
}

/// At least `count` different names, or `None` if the draw is to be made from all, which are then in
/// memory. If it lacks rows it fails as outdated, and says which.
pub fn choose(
    overlay: &Overlay,
    key: &Key,
    (count, seed): (u64, u64),
    work: &mut RowWork,
) -> Result<Option<Pool>, Reason> {
    let size = overlay.value.fields() as u64;
    if count == 0 {
        return Ok(Some(Pool(Vec::new())));
    }
    let mut prober =
        Prober { overlay, key, work, random: Rng::with_seed(!seed), missing: Vec::new() };
    let chosen = if count < size / 2 { prober.choose(count, size)? } else { None };
    let known = overlay.known_until(key, &FieldKey::at(0));
    if chosen.is_none() && prober.missing.is_empty() && known.place < FieldKey::END {
        prober.missing.push(Part::page(known, usize::MAX));
    }
    match prober.missing.is_empty() {
        true => Ok(chosen.map(Pool)),
        false => Err(prober.work.lack_all(prober.missing)),
    }
}

/// A row's place and name.
type Row<'a> = (u64, &'a [u8]);

struct Prober<'a> {
    overlay: &'a Overlay,
    key: &'a Key,
    work: &'a mut RowWork,
    random: Rng,
    missing: Vec<Part>,
}

impl<'a> Prober<'a> {
    fn choose(&mut self, count: u64, size: u64) -> Result<Option<Vec<Blob>>, Reason> {
        let takes_runs = count as usize > MAX_HITS.get();
        let is_listed = match takes_runs {
            true => size as usize <= MAX_LISTED.get(),
            false => size <= count * ROWS_PER_HIT,
        };
        let Some(gap) = (if is_listed { None } else { self.gap(size)? }) else { return Ok(None) };
        let rows = if takes_runs { count.div_ceil(MAX_HITS.get() as u64) } else { WINDOW_ROWS };
        let width = (gap * rows).max(1);
        // Where rows fill only a small part of the places, most probes find nothing.
        let probes_per_row = (FieldKey::END / size.saturating_mul(width)).max(1);
        if !takes_runs && size <= count * RANKS * probes_per_row {
            return Ok(None);
        }
        coverage::reached("a draw probes a large collection");
        let (mut names, mut seen) = (Vec::new(), HashSet::default());
        // A probe whose rows are missing counts for what it is likely to find.
        let likely = |missing: usize| {
            if takes_runs { missing as u64 * rows } else { missing as u64 * WINDOW_ROWS / RANKS }
        };
        while names.len() as u64 + likely(self.missing.len()) < count
            && self.missing.len() < MAX_LOADS
        {
            let (end, rank) = (self.random.u64(1..FieldKey::END + width), self.random.u64(..RANKS));
            let (from, until) = (end.saturating_sub(width), end.min(FieldKey::END));
            let (skipped, limit, page) = match takes_runs {
                true => (0, usize::MAX, 2 * rows as usize + 2),
                false if has_long_values(&self.overlay.value) => {
                    (rank as usize, rank as usize + 1, 1)
                }
                false => (rank as usize, rank as usize + 1, PAGE_ROWS as usize),
            };
            let found = self.rows(from, until, limit, page)?.unwrap_or_default();
            let hits = found.into_iter().skip(skipped).filter(|(_, name)| seen.insert(*name));
            names.extend(hits.map(|(_, name)| Blob::new(name)));
        }
        Ok(Some(names))
    }

    /// The usual distance between rows, unless some are missing. It is less than the collection's size
    /// suggests if a scan has been removing members, since that empties the places in order.
    fn gap(&mut self, size: u64) -> Result<Option<u64>, Reason> {
        // The size is rounded, so that a step's windows stay put while the steps before it are loading.
        let unit = (size.next_power_of_two() / 16).max(1);
        let average = FieldKey::END / size.next_multiple_of(unit);
        let start = self.random.u64(..FieldKey::END);
        for from in [start, 0].into_iter().filter(|_| !has_long_values(&self.overlay.value)) {
            let Some(rows) = self.rows(from, FieldKey::END, MEASURED_ROWS, MEASURED_ROWS)? else {
                return Ok(None);
            };
            if rows.len() == MEASURED_ROWS {
                let measured = (rows[MEASURED_ROWS - 1].0 - rows[0].0) / (MEASURED_ROWS as u64 - 1);
                return Ok(Some(if measured < average / 2 { measured } else { average }));
            }
        }
        Ok(Some(average))
    }

    /// The first `limit` rows between two places, unless some are not in
    /// memory. It then asks for a page of so many.
    fn rows(
        &mut self,
        from: u64,
        until: u64,
        limit: usize,
        page: usize,
    ) -> Result<Option<Vec<Row<'a>>>, Reason> {
        let start = FieldKey::at(from);
        let known = self.overlay.known_until(self.key, &start);
        let is_known = |place, name: &[u8]| (place, name) < (known.place, &*known.name);
        let (mut rows, mut found) = (self.overlay.rows_from(self.key, start), Vec::new());
        self.work.pass(0)?;
        while found.len() < limit
            && let Some((place, name, value)) = rows.next()
            && place < until
            && is_known(place, name)
        {
            self.work.pass(name.len())?;
            found.extend(value.map(|_| (place, name)));
        }
        if found.len() < limit && known.place < until {
            self.missing.push(Part::page(known, page.min(limit - found.len())));
            return Ok(None);
        }
        Ok(Some(found))
    }
}
