//! Running steps within the limits on one request's work.
//!
//! Every run of a request's steps goes through here, trials included, so none can outlast those limits. Only an
//! intent's replay has none, since its shard has voted.

use tallyport_model::step::{KeyspaceOp, Op, Output, Reason, Step, WriteOp};

use crate::{
    cost::Cost,
    eval::{
        ordered::{self, Purpose, RowWork},
        probe,
    },
    keyspace::steps::Keyspace,
    limits::{
        cost::{MAX_CHANGE_BYTES, MAX_OUTPUT_BYTES},
        plan_spent::{FEW_DIGITS, MAX_DIGITS, MAX_EFFORT},
    },
    mvcc::{key::Key, overlay::Overlay},
};

/// The work that a request's steps have done so far. Everything else on the thread waits for them.
#[derive(Default)]
pub struct Spent {
    effort: u64,
    /// The bytes that edits have copied or added to strings.
    pub built: usize,
    /// The bytes of their outputs, whether or not anybody is to get those.
    returned: usize,
    /// The digits of the long floats that they have added.
    digits: usize,
    pub rows: RowWork,
}

impl Spent {
    #[inline]
    pub fn new(purpose: Purpose) -> Spent {
        Spent { rows: RowWork::new(purpose, false), ..Spent::default() }
    }

    /// For the writes of an intent, which no limit may refuse.
    #[inline]
    pub fn unlimited(purpose: Purpose) -> Spent {
        Spent { rows: RowWork::new(purpose, true), ..Spent::default() }
    }

    /// Every limit of this file is asked about through here.
    #[inline]
    fn check(&self, is_spent: bool) -> Result<(), Reason> {
        // mutant: replay_has_no_limits
        if is_spent && !self.rows.is_replay { Err(Reason::TooLarge) } else { Ok(()) }
    }

    /// Runs a step, and charges the turn for all that it went through or copied.
    #[inline]
    pub fn run(
        &mut self,
        overlay: &mut Overlay,
        key: &Key,
        step: &Step,
        cost: &Cost,
    ) -> Result<Output, Reason> {
        self.check(self.returned > MAX_OUTPUT_BYTES)?;
        if let Op::Collection(op) = &step.op {
            let RowWork { rows, bytes, draws, .. } = self.rows;
            let output = ordered::run(op, overlay, key, &mut self.rows);
            let listed = if let Ok(Output::Fields(pairs)) = &output { pairs.len() } else { 0 };
            let members = listed.max((self.rows.draws - draws) as usize);
            cost.charge(1 + members + self.rows.rows - rows, self.rows.bytes - bytes);
            self.returned += output.as_ref().map_or(0, Output::size);
            return output;
        }
        let probes = overlay.probes_for(&step.op);
        if let Some(draw) = probes {
            let (rows, bytes) = (self.rows.rows, self.rows.bytes);
            self.rows.missing.clear();
            let pool = probe::choose(overlay, key, draw, &mut self.rows);
            cost.charge(self.rows.rows - rows, self.rows.bytes - bytes);
            overlay.pool = pool?.map(Box::new);
        }
        let (effort, built, digits) = (self.effort, self.built, self.digits);
        let fields = overlay.fields_walked(&step.op);
        let output = self.run_within_limits(overlay, key, step);
        overlay.pool.take_if(|_| probes.is_some());
        let returned = output.as_ref().map_or(0, Output::size);
        self.returned += returned;
        let units =
            (self.effort - effort).saturating_add((1 + fields + self.digits - digits) as u64);
        cost.charge(units as usize, returned + self.built - built);
        output
    }

    /// The same for a step on all keys, unless its snapshot is too long ago.
    pub fn run_on_all(
        &mut self,
        op: KeyspaceOp,
        keyspace: Keyspace,
    ) -> Option<Result<Output, Reason>> {
        if let Err(reason) = self.check(self.effort > MAX_EFFORT) {
            return Some(Err(reason));
        }
        let (output, work) = keyspace.run(op)?;
        self.effort += work as u64;
        keyspace.cache.cost.charge(1 + work, output.as_ref().map_or(0, Output::size));
        Some(output)
    }

    #[inline]
    fn run_within_limits(
        &mut self,
        overlay: &mut Overlay,
        key: &Key,
        step: &Step,
    ) -> Result<Output, Reason> {
        if !matches!(step.op, Op::Fields | Op::ReadOp(_) | Op::WriteOp { .. }) {
            return overlay.run(key, &step.op);
        }
        let effort = overlay.effort(&step.op);
        let terms = digits_added(&step.op, overlay, key);
        self.check(self.built > MAX_CHANGE_BYTES)?;
        self.check(terms.is_some() && self.digits > MAX_DIGITS)?;
        self.check(effort > 0 && self.effort > MAX_EFFORT)?;
        self.effort = self.effort.saturating_add(effort);
        let edited = |overlay: &Overlay| overlay.edited().map_or(0, <[u8]>::len);
        let before = edited(overlay);
        let output = overlay.run(key, &step.op);
        self.built += edited(overlay).saturating_sub(before);
        let digits = terms.map(|terms| terms + output.as_ref().map_or(0, Output::size));
        self.digits += digits.filter(|&digits| digits > FEW_DIGITS).unwrap_or(0);
        output
    }
}

/// The length of both terms, if the step adds floats.
fn digits_added(op: &Op, overlay: &Overlay, key: &Key) -> Option<usize> {
    let Op::WriteOp { edit, .. } = op else { return None };
    let WriteOp::AddLongDouble { amount } = &**edit else { return None };
    Some(amount.len() + overlay.get(key, op.field()).ok()?.map_or(0, <[u8]>::len))
}
