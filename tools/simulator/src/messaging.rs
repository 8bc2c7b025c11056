//! Clients that wait for each other during a storm: the producers and consumers of [queues].
//!
//! They need all of a node's workers, and may wait for longer than a statement, so they have
//! [servers](server) of their own. Their requests are calls in the history like any others.

mod queues;
mod server;

use self::{queues::Queues, server::Servers};
use crate::{
    promise::{Verdict, ensure},
    rng::{millis, seconds},
    run::Run,
};

impl Run {
    pub fn run_messaging_storm(&mut self) -> Verdict {
        let (mut servers, mut queues) = (Servers::default(), Queues::new(&mut self.rng));
        self.begin_storm();
        while self.cluster.now < self.storm_until || !queues.is_idle() {
            let is_playing = self.cluster.now < self.storm_until;
            ensure!(
                self.cluster.now < self.storm_until + seconds(60),
                Answered,
                "a client still waits"
            );
            queues.act(is_playing, &mut servers, self)?;
            servers.drive(self)?;
            self.pass(millis(3))?;
        }
        self.recover()?;
        queues.audit(self)
    }
}
