//! Clients that wait for each other during a storm: the producers and consumers of [queues],
//! the publishers and subscribers of [channels], and a [consumer] of the feed.
//!
//! They need all of a node's workers, and may wait for longer than a statement, so they have
//! [servers](server) of their own. Their requests are calls in the history like any others.

mod channels;
mod consumer;
mod queues;
mod server;

use self::{channels::Channels, consumer::Consumer, queues::Queues, server::Servers};
use crate::{
    promise::{Verdict, ensure},
    rng::{millis, seconds},
    run::Run,
};

impl Run {
    pub fn run_messaging_storm(&mut self) -> Verdict {
        let (mut servers, mut queues) = (Servers::default(), Queues::new(&mut self.rng));
        let mut channels = Channels::default();
        let mut consumer = self.cluster.setup.features.history.then(Consumer::default);
        self.begin_storm();
        while self.cluster.now < self.storm_until || !queues.is_idle() || !channels.is_idle() {
            let is_playing = self.cluster.now < self.storm_until;
            ensure!(
                self.cluster.now < self.storm_until + seconds(60),
                Answered,
                "a client still waits"
            );
            queues.act(is_playing, &mut servers, self)?;
            channels.act(is_playing, &mut servers, self)?;
            if let Some(consumer) = &mut consumer {
                consumer.act(channels.writes(), &mut servers, self)?;
            }
            servers.drive(self)?;
            self.pass(millis(3))?;
        }
        self.recover()?;
        // Nodes must learn what they have missed, and a write whose node has died may still land.
        for _ in 0..100 {
            servers.drive(self)?;
            channels.act(false, &mut servers, self)?;
            self.pass(millis(50))?;
        }
        channels.audit()?;
        queues.audit(self)
    }
}
