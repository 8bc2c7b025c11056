//! A split that parts the keys of a command, while its batch is under way.

use tallyport_model::{
    Blob, Slot, coverage,
    placement::AdminRequest,
    request::{Answer, Request, Ties},
};

use super::single::read;
use crate::{
    network::{Kind, Storm},
    promise::{Verdict, ensure},
    rng::{millis, seconds},
    run::Run,
    steps::set,
    trace::say,
};

/// The drill gives up on a split that has not been cut after so many batches.
const MAX_BATCHES: usize = 400;
/// So many of the last batches may have been under way at the cut.
const LAST_BATCHES: usize = 8;

impl Run {
    /// Promise 2. Batches flow until a split is cut, and their participants then hear no outcome. Only
    /// one half of each command is wanted, which its shard would drop if it were loose.
    pub fn split_under_batches(&mut self) -> Verdict {
        let mut ranges = Vec::from_iter(self.cluster.slots().ranges());
        self.rng.shuffle(&mut ranges);
        let [(parent, range), (anchor, _), ..] = ranges[..] else { return Ok(()) };
        let may_split = self.cluster.has_room_for_a_split() && !self.cluster.is_splitting();
        let Some(at) = range.middle().filter(|_| may_split) else { return Ok(()) };
        say!(self.cluster, "== single fault: a split parts the commands of batches");
        let machines = self.cluster.running();
        self.cluster.admin(self.rng.pick(&machines), AdminRequest::Split(at));

        let mut commands: Vec<[Blob; 2]> = Vec::new();
        while self.cluster.history.owners.now(&at.some_key()) == parent {
            if commands.len() == MAX_BATCHES {
                return Ok(());
            }
            let keys = [false, true].map(|is_upper| {
                let mut keys = std::iter::repeat_with(|| self.unused_key(parent));
                keys.find(|key| (Slot::of(key) >= at) == is_upper).expect("they never end")
            });
            let mut steps = Vec::from_iter(keys.iter().map(|key| set(key, None, "x".into())));
            // The shard that has most to log is the anchor.
            steps.push(set(&self.unused_key(anchor), None, Blob::new(&[b'x'; 400])));
            let batch = Request::MergedWrite { steps: steps.into(), ties: Ties::of([&keys]) };
            self.cluster.request(self.rng.pick(&machines), batch);
            commands.push(keys);
            self.pass(millis(4) + self.cluster.network.latency)?;
        }

        coverage::reached("a split is cut while batches are under way");
        let last = &commands[commands.len().saturating_sub(LAST_BATCHES)..];
        self.cluster.network.storm = Some(Storm::of_lost(&[Kind::Resolve, Kind::Status]));
        self.pass(seconds(3))?;
        let half = self.rng.pick(&[0, 1]);
        for keys in last {
            self.cluster.request(self.rng.pick(&machines), read(&keys[half..=half]));
        }
        self.pass(seconds(3))?;
        self.cluster.network.storm = None;
        for keys in last {
            let machine = self.rng.pick(&machines);
            if let Some(Answer::Snapshot { outputs, .. }) = self.call(machine, read(keys))? {
                ensure!(
                    outputs.to_vec()[0] == outputs.to_vec()[1],
                    WholeReads,
                    "{keys:?} hold {outputs:?}"
                );
            }
        }
        Ok(())
    }
}
