//! What a scan needs in order to say that a write was not applied.
//!
//! That its own attempt aborted is not enough. A retry, a client's resend or a smaller batch may have
//! made the same write, and the log does not tie all of those to the attempt. So the proof is taken
//! from the key: nothing has written it since another transaction first could.

use tallyport_model::{
    Blob, HashMap,
    step::{Op, Step},
};

/// When the keys of some intents were last written, counted in the writes that the scan has read.
#[derive(Default)]
pub struct LaterWrites {
    writes: u64,
    keys: HashMap<Blob, Watched>,
}

#[derive(Default)]
struct Watched {
    watchers: usize,
    last_write: u64,
}

/// How many writes the scan had read when an intent was created and ended, if it has read those.
#[derive(Clone, Copy, Default)]
pub struct Lifetime {
    pub created: Option<u64>,
    pub ended: Option<u64>,
}

impl LaterWrites {
    pub fn count(&self) -> u64 {
        self.writes
    }

    pub fn note(&mut self, key: &[u8]) {
        self.writes += 1;
        if let Some(watched) = self.keys.get_mut(&Blob::new(key)) {
            watched.last_write = self.writes;
        }
    }

    pub fn watch(&mut self, steps: &[Step]) {
        steps.iter().for_each(|step| self.keys.entry(step.key.clone()).or_default().watchers += 1);
    }

    pub fn unwatch(&mut self, steps: &[Step]) {
        for step in steps {
            let watched = self.keys.get_mut(&step.key).expect("it is watched");
            watched.watchers -= 1;
            if watched.watchers == 0 {
                self.keys.remove(&step.key);
            }
        }
    }

    /// Whether the log proves that nothing has repeated this step of an intent that is still watched.
    pub fn rules_out_repeat(&self, step: &Step, lifetime: Lifetime, shares_string: bool) -> bool {
        let is_unwritten = |since| self.keys[&step.key].last_write <= since;
        let is_shared = match &step.op {
            Op::Add { .. } => true,
            // An earlier release's intent does not say if it shares a string, but the log may show it.
            Op::Set { field: None, .. } => shares_string || lifetime.created.is_some(),
            // A write of a member holds that member alone, and an append names none.
            // mutant: recover_repeated_append
            op => op.footprint().is_some_and(|it| it.members.is_empty()),
        };
        // Only a write that is shared can be repeated while the intent stands.
        match is_shared {
            true => lifetime.created.is_some_and(is_unwritten),
            false => lifetime.ended.is_none_or(is_unwritten),
        }
    }
}
