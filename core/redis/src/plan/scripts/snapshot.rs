//! What a script that runs in its session has read.
//!
//! When it needs one more output, all of its steps so far are read again, and it runs again from the top.
//! So whatever it sees is true of one moment. A script that fails or writes nothing needs no further
//! proof, and a retry that goes the same way needs only one read.

use tallyport_model::{
    Blob, HashMap, Timestamp,
    key_scan::{KeyScan, Scope},
    pubsub::PubSubOp,
    step::{MAX_LOANS, Op, Output, Reason, Step, weigh},
};

use crate::limits::snapshot::MAX_SETBACKS;

/// A key, or one field of it.
pub type Place = (Blob, Option<Blob>);

#[derive(Default)]
pub struct Snapshot {
    pub at: Timestamp,
    /// Each key's steps in order. A step's output depends only on the earlier steps on its key.
    by_key: HashMap<Blob, Vec<Reading>>,
    bytes: usize,
    /// The names of each are in the order of their cursors.
    pub key_scans: Vec<(Scope, KeyScan)>,
    /// Whether it may only be used to guess which steps the script will take.
    pub is_stale: bool,
    /// Whether a commit that rested on it has just failed.
    has_failed: bool,
    /// How many reads have got the script no further than the one before, or have followed a failed commit.
    setbacks: usize,
    /// Where the latest read differs from the one before, unless that has been reserved.
    unsteady: Vec<Place>,
    /// Whether any run has come to a write.
    pub has_written: bool,
    /// The places whose outputs the latest run looked at, and the work that it did.
    pub seen: Vec<Place>,
    pub work: u64,
    /// The first few undeclared keys that its runs have named without a guess.
    pub found: Vec<Blob>,
    /// Whether that run went on from guesses, and whether a read of what such a run wanted has failed.
    pub has_guessed: bool,
    pub forbids_guesses: bool,
    /// Whether a call whose reply it did not wait for has failed its commit.
    pub suspects_blind_calls: bool,
    /// Whether the audit log has been told that it was denied a call.
    pub has_been_denied: bool,
    pub ended: Option<Ended>,
}

/// What a script of a `TXN` came to. A `TXN` is compiled from its first clause after each answer, and its
/// scripts that have ended do not run again.
#[derive(Clone)]
pub struct Ended {
    pub steps: Vec<Step>,
    pub messages: Vec<PubSubOp>,
    pub reply: Blob,
}

struct Reading {
    /// How many steps came before it, on all keys.
    number: usize,
    op: Op,
    output: Output,
}

/// Whether a scan begins where one of these has ended.
pub fn continues_scan(scope: Scope, known: &[(Scope, KeyScan)]) -> bool {
    let Scope::Names { from, .. } = scope else { return false };
    known.iter().any(|(_, scan)| scan.next == Some(from))
}

/// One run of a script against a snapshot.
pub struct Replay<'a> {
    snapshot: &'a Snapshot,
    /// For each key, the readings that are still to come. There are none once a step has differed.
    ahead: HashMap<&'a Blob, &'a [Reading]>,
    has_differed: bool,
    pub steps: Vec<Step>,
}

impl Replay<'_> {
    pub fn try_step(&mut self, step: &Step) -> Option<Output> {
        let output = self.output_of(step);
        self.has_differed |= output.is_none();
        self.steps.push(Step { answered: true, ..step.clone() });
        output
    }

    fn output_of(&mut self, step: &Step) -> Option<Output> {
        let (key, all) = self.snapshot.by_key.get_key_value(&step.key)?;
        let ahead = self.ahead.entry(key).or_insert(all);
        let (next, rest) =
            // mutant: script_retry_reads_again
            std::mem::take(ahead).split_first().filter(|(it, _)| it.op == step.op)?;
        *ahead = rest;
        // A step on all keys depends on every step before it.
        let is_in_step = !self.has_differed && next.number == self.steps.len();
        (is_in_step || !matches!(step.op, Op::Keyspace(_))).then(|| next.output.clone())
    }
}

impl Snapshot {
    pub fn replay(&self) -> Replay<'_> {
        Replay { snapshot: self, ahead: HashMap::default(), has_differed: false, steps: Vec::new() }
    }

    /// Takes the steps that a run has made before any guess, of a script that declares these keys.
    pub fn note_found(&mut self, steps: &[Step], declared: &[Blob]) {
        // Only such a script can borrow.
        let most = if (1..=MAX_LOANS).contains(&declared.len()) { MAX_LOANS } else { 0 };
        for Step { key, .. } in steps {
            if self.found.len() < most && !declared.contains(key) && !self.found.contains(key) {
                self.found.push(key.clone());
            }
        }
    }

    /// Whether a commit that rested on it has failed, or its reads have kept changing.
    pub fn has_lost_race(&self) -> bool {
        self.setbacks >= MAX_SETBACKS
    }

    pub fn memory(&self) -> usize {
        let ended = self.ended.as_ref().map_or(0, |it| {
            weigh(&it.steps)
                + it.reply.len()
                + it.messages.iter().map(PubSubOp::size).sum::<usize>()
        });
        self.bytes
            + ended
            + self.key_scans.iter().map(|(_, it)| size_of_val(&*it.names)).sum::<usize>()
    }

    pub fn expire(&mut self) {
        (self.is_stale, self.has_failed) = (true, true);
        self.setbacks += MAX_SETBACKS;
        // A scan only proposes, and each page's read asks for what it has missed. To fetch many pages again
        // would use up the time for which a reservation holds writers back.
        let has_pages = self.key_scans.iter().any(|(it, _)| continues_scan(*it, &self.key_scans));
        self.key_scans.retain(|(scope, _)| has_pages && *scope != Scope::Count);
    }

    /// Takes a newer read, and returns the places that are to be reserved because they keep changing.
    pub fn replace(&mut self, steps: Vec<Step>, outputs: Vec<Output>, at: Timestamp) -> Vec<Place> {
        let old = std::mem::take(&mut self.by_key);
        (self.at, self.is_stale) = (at, false);
        self.setbacks += usize::from(steps.len() <= old.values().map(Vec::len).sum());
        if outputs.contains(&Output::Failed(Reason::Outdated)) {
            self.key_scans.clear();
            return Vec::new();
        }
        self.bytes = weigh(&steps) + steps.len() * size_of::<Reading>();
        for (number, (Step { key, op, .. }, output)) in steps.into_iter().zip(outputs).enumerate() {
            self.bytes += output.size();
            self.by_key.entry(key).or_default().push(Reading { number, op, output });
        }
        let mut changed = tallyport_model::HashSet::default();
        for (key, new) in &self.by_key {
            let pairs = old.get(key).into_iter().flatten().zip(new);
            let differing =
                pairs.filter(|(a, b)| a.op.field() == b.op.field() && a.output != b.output);
            changed.extend(differing.map(|(it, _)| (key, it.op.field())));
        }
        // A count or a listing is one reply, so it is reserved on all of its shards or on none.
        let is_on_all_keys = |reading: &Reading| matches!(reading.op, Op::Keyspace(_));
        let spans = self.by_key.iter().filter(|(_, all)| all.iter().any(is_on_all_keys));
        let spans = Vec::from_iter(spans.map(|(key, _)| (key, None)));
        if spans.iter().any(|place| changed.contains(place)) {
            changed.extend(spans);
        }
        let has_changed = |(key, field): &Place| changed.contains(&(key, field.as_ref()));
        let mut places = std::mem::take(&mut self.seen);
        // If a commit has failed and nothing differs, some value has changed and changed back.
        if !std::mem::take(&mut self.has_failed) || places.iter().any(has_changed) {
            places.retain(has_changed);
        }
        self.unsteady = places;
        if self.setbacks < MAX_SETBACKS { Vec::new() } else { std::mem::take(&mut self.unsteady) }
    }

    /// The places to reserve before a read of only so many steps. A script that writes, and that a change
    /// has thrown back, has lost a race as surely as if its commit had failed.
    pub fn lost_places(&mut self, steps: usize) -> Vec<Place> {
        let mut places = std::mem::take(&mut self.unsteady);
        if !self.has_written || steps >= self.by_key.values().map(Vec::len).sum() {
            return Vec::new();
        }
        let seen: tallyport_model::HashSet<_> = self.seen.iter().collect();
        places.retain(|place| seen.contains(place));
        places
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_takes_another_step_on_a_key_is_told_nothing_more_of_that_key() {
        let steps = |amount| {
            let (add, get) = (Op::Add { field: None, amount }, Op::Get { field: None });
            [("a", add), ("a", get.clone()), ("b", get)].map(|(key, op)| Step {
                key: key.into(),
                op,
                position: 1,
                answered: true,
            })
        };
        let (mut snapshot, outputs) = (Snapshot::default(), [5, 5, 9].map(Output::Integer));
        snapshot.replace(steps(5).into(), outputs.to_vec(), Timestamp(1));
        let run = |amount| {
            let mut replay = snapshot.replay();
            steps(amount).map(|step| replay.try_step(&step))
        };
        assert_eq!(run(5), outputs.map(Some));
        assert_eq!(run(6), [None, None, Some(Output::Integer(9))]);
    }
}
