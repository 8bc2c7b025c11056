//! Sending frames through a network, and breaking it.

use std::time::Duration;

use tallyport_model::transport::Handling;
use tallyport_transport::Settings;

use crate::network::{Health, Network, frame, id, members, ms};

pub const RAFT: Handling = Handling::NOTICE.union(Handling::RAFT);

pub fn cluster(count: usize) -> Network {
    Network::new(members(count), Settings::default(), count as u64)
}

/// What became of some frames.
#[derive(Debug)]
pub struct Outcome {
    pub lost: usize,
    pub most_hops: u8,
    /// In rising order.
    pub times: Vec<Duration>,
}

impl Outcome {
    pub fn slowest(&self) -> Duration {
        *self.times.last().unwrap()
    }
}

impl Network {
    /// Sends a frame for each pair, evenly over so many milliseconds, and waits for them.
    pub fn exchange(&mut self, pairs: &[(usize, usize)], handling: Handling, over: u64) -> Outcome {
        self.deliveries.clear();
        let mut sent = Vec::new();
        for (nth, &pair) in pairs.iter().enumerate() {
            sent.push(Some(self.now));
            self.send(frame(pair, (handling, 0), 100, nth as u64));
            self.run(ms(over) / pairs.len() as u32);
        }
        for _ in 0..15 {
            if self.deliveries.len() < pairs.len() {
                self.run(ms(10));
            }
        }
        let mut times = Vec::from_iter(self.deliveries.iter().map(|it| {
            let ticket = it.frame.stamp().wall;
            let whole = frame(pairs[ticket as usize], (handling, 0), 100, ticket);
            assert_eq!(it.frame.as_bytes(), whole.as_bytes());
            it.at - sent[ticket as usize].take().expect("a frame came twice")
        }));
        times.sort();
        let most_hops = self.deliveries.iter().map(|it| it.hops).max().unwrap_or(0);
        Outcome { lost: pairs.len() - times.len(), most_hops, times }
    }

    /// Asserts that a request passes between each pair, and returns the most hops that one took.
    #[track_caller]
    pub fn assert_delivers(&mut self, pairs: &[(usize, usize)]) -> u8 {
        let outcome = self.exchange(pairs, Handling::QUESTION, 10);
        assert_eq!(outcome.lost, 0, "of {}", pairs.len());
        outcome.most_hops
    }

    pub fn well(&self) -> Vec<usize> {
        let is_well = |node: &usize| {
            self.nodes[*node].health == Health::Well && self.nodes[*node].lateness.is_zero()
        };
        (0..self.nodes.len()).filter(is_well).collect()
    }

    pub fn random_pairs(&mut self, count: usize) -> Vec<(usize, usize)> {
        let well = self.well();
        let mut pick = || well[self.random.usize(..well.len())];
        std::iter::repeat_with(|| (pick(), pick())).filter(|it| it.0 != it.1).take(count).collect()
    }

    /// From `node` to all others, and back.
    pub fn pairs_with(&self, node: usize) -> Vec<(usize, usize)> {
        let others = self.well().into_iter().filter(|&other| other != node);
        others.flat_map(|other| [(node, other), (other, node)]).collect()
    }

    pub fn neighbours(&self, node: usize) -> Vec<usize> {
        self.layout.neighbours(id(node)).map(|peer| peer.0 as usize).collect()
    }

    pub fn cut(&mut self, one: usize, other: usize) {
        self.narrowed.extend([((one, other), 0), ((other, one), 0)]);
    }

    pub fn kill(&mut self, node: usize) {
        (0..self.nodes.len()).for_each(|peer| self.close(node, peer));
        self.nodes[node].health = Health::Killed;
    }

    /// The nodes that have dialled any but their neighbours.
    pub fn stranger_diallers(&self) -> Vec<usize> {
        let strange = self.dials.iter().filter(|it| !self.neighbours(it.0).contains(&it.1));
        let mut diallers = Vec::from_iter(strange.map(|it| it.0));
        diallers.sort();
        diallers.dedup();
        diallers
    }
}
