//! Logging the [epochs](Epoch) by which a cursor or a backup shows which past it comes from.

use tallyport_model::{
    Clock, Timestamp,
    codec::{self, Malformed},
    history::Epoch,
};

use super::History;
use crate::{limits::epochs::MAX_EPOCHS, outbox::Outbox, row_keys};

/// The latest epoch has a row of its own, since each seal changes it.
pub struct Epochs {
    own_id: u64,
    /// Oldest first.
    all: Vec<Epoch>,
}

impl Epochs {
    pub fn new(seed: u64) -> Epochs {
        Epochs { own_id: seed, all: Vec::new() }
    }

    /// Takes the row of the ended epochs, and then that of the latest.
    pub fn recover(&mut self, row: &[u8], clock: &mut Clock) -> Result<(), Malformed> {
        self.all.extend(codec::decode::<Vec<Epoch>>(row)?);
        clock.observe(self.sealed());
        Ok(())
    }

    pub fn sealed(&self) -> Timestamp {
        self.all.last().map_or(Timestamp(0), |it| it.through)
    }

    /// The epochs that cover the timestamps from this one on.
    pub fn since(&self, at: Timestamp) -> &[Epoch] {
        &self.all[self.all.partition_point(|it| it.through < at)..]
    }

    /// The epochs that cover these timestamps, as far as any do.
    pub fn covering(&self, first: Timestamp, last: Timestamp) -> &[Epoch] {
        let later = self.since(first);
        &later[..later.len().min(later.partition_point(|it| it.through < last) + 1)]
    }
}

impl History {
    /// Logs a seal, after all that this leader has done. Nobody may see it until the open batch commits.
    pub fn seal_epoch(&mut self, clock: &Clock, outbox: &mut Outbox) -> Epoch {
        let Epochs { own_id, all } = &mut self.epochs;
        let own = all.pop_if(|it| it.id == *own_id);
        if own.is_none() {
            let unkept = all.partition_point(|it| it.through < self.settings.kept_after);
            all.drain(..unkept.max(all.len().saturating_sub(MAX_EPOCHS)));
            outbox.put(row_keys::ENDED_EPOCHS, all);
        }
        let seals = own.map_or(1, |it| it.seals + 1);
        let epoch = Epoch { id: *own_id, through: clock.reading(), seals };
        all.push(epoch);
        outbox.put(row_keys::LATEST_EPOCH, &vec![epoch]);
        epoch
    }
}
