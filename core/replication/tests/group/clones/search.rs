//! Choosing which stories to tell. Few random ones come near danger, so most go on from one that did.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
};

use tallyport_replication::Report;

use super::{
    story::{Kind, Story},
    world::{Verdict, World},
};

const MAX_SCENES: usize = 16;

/// How far a story has come towards danger.
type Stage = [bool; 6];
/// The traits of its processes.
type Situation = Vec<u64>;

/// The seed of a story, and those of its scenes.
pub type Plot = (u64, Vec<u16>);

/// Tells a story, and shows the situation after each scene.
pub fn tell(kind: Kind, (seed, scenes): &Plot, mut note: impl FnMut(usize, &Story)) -> Verdict {
    let mut story = Story::new(kind, *seed);
    story.begin()?;
    for (played, &scene) in scenes.iter().enumerate() {
        story.go_on(scene)?;
        note(played + 1, &story);
        // A temptation spoils the story for any other use, so few come before its end.
        if scene % 16 == 0 || played + 1 == scenes.len() {
            story.tempt(story.successor)?;
        }
    }
    Ok(())
}

/// The situations of one stage that stories have reached.
#[derive(Default)]
struct Reached {
    places: BTreeMap<Situation, usize>,
    /// How often each has been reached or gone on from, and the latest short way to it.
    ways: Vec<(u32, Plot)>,
}

impl Reached {
    fn note(&mut self, situation: Situation, plot: Plot) {
        let place = *self.places.entry(situation).or_insert(self.ways.len());
        match self.ways.get_mut(place) {
            Some((count, way)) if plot.1.len() <= way.1.len() => {
                (*count, *way) = (*count + 1, plot)
            }
            Some((count, _)) => *count += 1,
            None => self.ways.push((0, plot)),
        }
    }

    fn rare_way(&mut self, rng: &mut fastrand::Rng) -> Plot {
        let [a, b] = [(); 2].map(|_| rng.usize(..self.ways.len()));
        let rarer = if self.ways[a].0 < self.ways[b].0 { a } else { b };
        self.ways[rarer].0 += 1;
        self.ways[rarer].1.clone()
    }
}

impl Story {
    /// What matters most about one process.
    fn traits(&self, index: usize) -> u64 {
        let World { processes, .. } = &self.world;
        let (process, successor) = (&processes[index], &processes[self.successor]);
        let Report { replica: id, leader, membership, silent, term, .. } = &process.report;
        let theirs = &successor.report.membership;
        let traits = [
            process.node == self.subject,
            *silent,
            *leader == Some(*id),
            process.report.elected,
            self.is_unaware(index, self.successor),
            self.world.has_everything(index),
            membership.outgoing.is_empty(),
            membership.voters.contains(id),
            membership.voters == theirs.voters,
            theirs.voters.contains(id) || theirs.outgoing.contains(id),
            *term < successor.report.term,
        ];
        traits.into_iter().fold(0, |bits, it| bits << 1 | u64::from(it))
    }

    /// A rough picture of the group, which many stories share.
    fn situation(&self) -> (Stage, Situation) {
        let World { processes, target, .. } = &self.world;
        let leads = |it: usize| {
            let Report { replica, leader, term, .. } = processes[it].report;
            leader == Some(replica) && term >= processes[self.successor].report.term
        };
        let outsider = self.outsiders().max_by_key(|&it| leads(it));
        let voters = &processes[self.successor].report.membership.voters;
        let newest = processes.len() - 1;
        let is_claiming = newest >= self.nodes
            && processes[newest].report.silent
            && self.is_unaware(self.world.last_leader(), newest)
            && (0..self.nodes).any(|it| !self.is_unaware(it, newest));
        let is_far_behind = |it: usize| {
            let Report { replica, membership, .. } = &processes[it].report;
            self.is_voter(it) && voters.contains(replica) && membership.voters != *voters
        };
        let stage = [
            self.has_twin(),
            outsider.is_some(),
            outsider.is_some_and(leads),
            outsider.is_none() && is_claiming && leads(self.world.last_leader()),
            outsider.is_some_and(|it| {
                !processes[it].report.membership.voters.contains(&processes[it].report.replica)
            }),
            outsider.is_some_and(leads) && (0..self.nodes).any(is_far_behind),
        ];
        let mut traits: Vec<_> = (0..self.nodes).map(|it| self.traits(it)).collect();
        traits[self.subject] = self.traits(self.successor);
        traits.sort();
        traits.truncate(if target.len() > 3 { 2 } else { 4 });
        (stage, traits)
    }
}

/// Tells so many stories, or until one fails. Every stage gets the same share of them.
pub fn search(kind: Kind, seed: u64, stories: usize) -> Option<(Plot, String)> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut stages = BTreeMap::<Stage, Reached>::new();
    for number in 0..stories {
        let stage = rng.usize(..=stages.len());
        let mut plot = match stages.values_mut().nth(stage) {
            Some(reached) => reached.rare_way(&mut rng),
            None => (rng.u64(..), Vec::new()),
        };
        let told = plot.1.len();
        plot.1.extend((0..rng.usize(1..=3)).map(|_| rng.u16(..)));
        let note = |played: usize, story: &Story| {
            if (told + 1..=MAX_SCENES).contains(&played) {
                let (stage, situation) = story.situation();
                let so_far = (plot.0, plot.1[..played].to_vec());
                stages.entry(stage).or_default().note(situation, so_far);
            }
        };
        let verdict = catch_unwind(AssertUnwindSafe(|| tell(kind, &plot, note)));
        if let Err(failure) = verdict.unwrap_or(Err("a panic".into())) {
            return Some((plot, format!("story {number} has {failure}")));
        }
    }
    None
}
