//! The scenes of which a story is made, and the faults that strike in them.
//!
//! A scene ends at a [`Moment`], and its links suit whoever has yet to hear of what has happened.

use tallyport_model::{
    ClusterId,
    disk::{Evidence, Fingerprint, Membership, Site},
};
use tallyport_replication::Report;

use super::{
    runs::Runs,
    world::{Link, Moment, Process, Verdict, World},
};
use crate::{disk::Disk, harness::replica};

const MAX_COPIES: usize = 3;

/// Which group a story is about, and so which faults it must survive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A shard of a small cluster.
    Shard,
    /// The shard map's group, with four voters or more. Power cuts leave one of them out.
    Map,
    /// A shard whose nodes' runs the map records. Any of its disks may be copied unseen while its node
    /// is stopped, cleanly or not, and any such copy may start at any later time.
    Witnessed,
    /// As `Shard`, but a node that stops may give up its evidence for a ticket, and be copied with that.
    Ticketed,
}

#[derive(Clone, Copy, Debug)]
enum Scene {
    /// The leader takes its change of members a little further.
    Change,
    Election,
    /// A copy starts, and runs until it takes part.
    Claim,
    /// The same, but only until some step of its claim.
    Grant,
    Commit,
    Anything,
    /// Most machines reboot, and all but one meet.
    PowerCut,
}

pub struct Story {
    kind: Kind,
    pub world: World,
    pub nodes: usize,
    /// The node whose disk is copied.
    pub subject: usize,
    /// Earlier states of its disk.
    images: Vec<Disk>,
    /// Copies of any stopped node's disk, each with its node and its site.
    stopped_images: Vec<(usize, Disk, Site, Runs)>,
    /// The copy that took part last, and the one that did before.
    pub successor: usize,
    original: usize,
    /// The process to which the last scene's moment happened.
    focus: usize,
    /// The process that runs each node, unless it is the subject.
    current: Vec<usize>,
    /// The nodes that have been the subject.
    copied: Vec<usize>,
    /// Whether any node may move, in which case every move shows and no disk is rolled back.
    has_many_movers: bool,
    /// A node that misses the changes of members.
    laggard: Option<usize>,
    /// How likely each kind of fault is, which differs from story to story.
    odds: [u8; 8],
}

impl Story {
    pub fn new(kind: Kind, seed: u64) -> Story {
        let mut rng = fastrand::Rng::with_seed(seed);
        let sizes = match kind {
            Kind::Shard => [(4, 3), (4, 3), (4, 3), (4, 3), (5, 3), (5, 3), (5, 5), (6, 5)],
            Kind::Map => [(5, 5), (5, 5), (5, 5), (6, 5), (6, 5), (6, 5), (5, 4), (5, 4)],
            Kind::Witnessed | Kind::Ticketed => {
                [(4, 3), (4, 3), (4, 3), (4, 3), (4, 3), (4, 3), (5, 3), (5, 3)]
            }
        };
        let (nodes, founders) = sizes[rng.usize(..8)];
        let odds = std::array::from_fn(|_| [0, 0, 8, 25][rng.usize(..4)]);
        let subject = rng.usize(..nodes);
        let laggard = Some(rng.usize(..2 * founders)).filter(|it| (1..founders).contains(it));
        let has_many_movers = rng.u8(..4) == 0 || kind == Kind::Witnessed;
        let mut world = World::new(kind, rng, nodes, founders);
        world.is_traced = std::env::var_os("STORY").is_some();
        Story {
            kind,
            stopped_images: Vec::new(),
            world,
            nodes,
            subject,
            images: Vec::new(),
            successor: subject,
            original: subject,
            focus: 0,
            current: (0..nodes).collect(),
            copied: vec![subject],
            has_many_movers,
            laggard,
            odds,
        }
    }

    fn say(&self, what: std::fmt::Arguments) {
        if self.world.is_traced {
            println!("== {} {what}", self.world.steps);
        }
    }

    fn chance(&mut self, percent: u8) -> bool {
        self.world.rng.u8(..100) < percent
    }

    fn anyone(&mut self) -> usize {
        match self.world.rng.u8(..4) {
            0 => self.focus,
            1 => self.world.last_leader(),
            _ => self.world.rng.usize(..self.world.processes.len()),
        }
    }

    fn link(&mut self, closed: Link, is_open: impl Fn(usize, usize) -> bool) {
        for (from, row) in self.world.links.iter_mut().enumerate() {
            for (to, link) in row.iter_mut().enumerate() {
                *link = if is_open(from, to) { Link::Open } else { closed };
            }
        }
    }

    fn heal(&mut self) {
        self.link(Link::Cut, |_, _| true);
        self.world.loss = 0;
        for process in &mut self.world.processes {
            let disk = &mut process.disk;
            (process.is_paused, disk.log_stalled, disk.engine_stalled) = (false, false, false);
        }
    }

    fn change_target(&mut self) {
        let rng = &mut self.world.rng;
        let mut nodes: Vec<_> = (0..self.nodes).collect();
        let size =
            if rng.u8(..6) == 0 { rng.usize(3..=self.nodes) } else { self.world.target.len() };
        rng.shuffle(&mut nodes);
        if nodes[..size].iter().all(|it| self.world.target.contains(it)) {
            nodes.swap(0, self.nodes - 1);
        }
        nodes.truncate(size);
        let preferred = rng.bool().then_some(nodes[0]);
        self.say(format_args!("the target is {nodes:?}, led by {preferred:?}"));
        self.world.set_target(nodes, preferred);
    }

    fn restart(&mut self, index: usize, reboots: bool) {
        self.say(format_args!("p{index} restarts, and reboots: {reboots}"));
        let runs = self.stop(index);
        let World { processes, rng, .. } = &mut self.world;
        let process = &mut processes[index];
        if reboots {
            process.evidence = Evidence { id: rng.u64(..), is_rolled_back: false };
        }
        let (node, evidence, site) = (process.node, process.evidence, process.site);
        let disk = std::mem::take(&mut process.disk);
        self.world.start(index, node, disk, evidence, site, runs);
    }

    /// Ends a run, cleanly or not, and returns what that leaves on the disk. Someone copies the disk.
    fn stop(&mut self, index: usize) -> Runs {
        if matches!(self.kind, Kind::Shard | Kind::Map) {
            return Runs::default();
        }
        let is_clean = self.chance(60);
        self.say(format_args!("p{index} is stopped and copied, cleanly: {is_clean}"));
        let Process { node, disk, evidence, site, runs, .. } = &mut self.world.processes[index];
        if is_clean {
            (disk.log_stalled, disk.engine_stalled) = (false, false);
            disk.run();
        }
        let (node, disk, site, id) = (*node, disk.clone(), *site, evidence.id);
        let runs = match self.kind {
            _ if !is_clean => runs.unsealed(),
            Kind::Witnessed => runs.sealed(id),
            _ => {
                self.world.processes[index].evidence.id = self.world.rng.u64(..);
                self.world.issue_ticket(id)
            }
        };
        self.stopped_images.push((node, disk, site, runs.clone()));
        runs
    }

    /// Starts a copy that was made while the subject was stopped, just now or earlier.
    fn start_stopped_copy(&mut self) -> usize {
        let images = |story: &Story| -> Vec<_> {
            story.stopped_images.iter().filter(|it| it.0 == story.subject).cloned().collect()
        };
        // Without the map, many nodes may be copied only if every copy is current, and shows.
        let must_show = self.kind == Kind::Ticketed && self.has_many_movers;
        let is_earlier = !must_show && !images(self).is_empty() && self.chance(50);
        if !is_earlier {
            self.restart(self.successor, false);
        }
        let (mut images, World { processes, rng, .. }) = (images(self), &mut self.world);
        let chosen = if is_earlier { rng.usize(..images.len()) } else { images.len() - 1 };
        let (node, disk, mut site, runs) = images.swap_remove(chosen);
        if must_show || rng.u8(..4) == 0 {
            site = Site::new(ClusterId(1), "home", Fingerprint { machine: rng.u32(..), files: 0 });
        }
        let (index, evidence) =
            (processes.len(), Evidence { id: rng.u64(..), is_rolled_back: false });
        self.say(format_args!("p{index} is copy {chosen} of node {node}, at {site:?}"));
        self.world.start(index, node, disk, evidence, site, runs);
        index
    }

    /// Starts a copy of the subject's disk, beside its original or in its place. Returns its process.
    fn start_copy(&mut self) -> usize {
        let has_settled = self.world.processes[self.successor].report.verified;
        let is_over = has_settled && self.successor != self.original;
        if self.has_many_movers && (is_over || self.chance(25)) {
            self.current[self.subject] = self.successor;
            self.subject = self.world.rng.usize(..self.nodes);
            self.copied.push(self.subject);
            (self.successor, self.original) =
                (self.current[self.subject], self.current[self.subject]);
        }
        if self.kind == Kind::Witnessed || self.kind == Kind::Ticketed && self.chance(60) {
            return self.start_stopped_copy();
        }
        let (World { processes, rng, .. }, subject) = (&mut self.world, self.subject);
        let copies: Vec<_> =
            (0..processes.len()).filter(|&it| processes[it].node == subject).collect();
        let source =
            if self.has_many_movers { self.successor } else { copies[rng.usize(..copies.len())] };
        let image = rng.choice(&self.images).filter(|_| !self.has_many_movers && rng.u8(..3) == 0);
        let disk = image.unwrap_or(&processes[source].disk).clone();
        let index = match self.has_many_movers || copies.len() < MAX_COPIES && rng.u8(..8) > 0 {
            true => processes.len(),
            false => copies[rng.usize(..copies.len())],
        };
        let has_moved = self.has_many_movers || rng.bool();
        let site = match has_moved {
            true => Site::new(ClusterId(1), "home", Fingerprint { machine: rng.u32(..), files: 0 }),
            false => processes[source].site,
        };
        let (is_image, evidence) =
            (image.is_some(), Evidence { id: rng.u64(..), is_rolled_back: false });
        self.say(format_args!(
            "p{index} is a copy of p{source}, earlier: {is_image}, moved: {has_moved}"
        ));
        self.world.start(index, subject, disk, evidence, site, Runs::default());
        index
    }

    fn strike(&mut self) {
        let [restart, reboot, log, engine, trim, target, image, resign] = self.odds;
        for (odds, reboots) in [(restart, false), (reboot / 2, true)] {
            if self.chance(odds) {
                let index = self.anyone();
                self.restart(index, reboots);
            }
        }
        if self.chance(log) {
            let index = self.anyone();
            self.say(format_args!("p{index}'s log stalls"));
            self.world.processes[index].disk.log_stalled = true;
        }
        if self.chance(engine) {
            let index = self.anyone();
            self.say(format_args!("p{index}'s engine stalls"));
            self.world.processes[index].disk.engine_stalled = true;
        }
        if self.chance(trim) {
            self.trim();
        }
        if self.chance(target / 2) {
            self.change_target();
        }
        if matches!(self.kind, Kind::Witnessed | Kind::Ticketed) {
            self.world.map_odds = [0, 3, 30, 30][self.world.rng.usize(..4)];
        }
        if self.kind != Kind::Witnessed && self.chance(image * 2) {
            let subject = self.successor;
            self.say(format_args!("an image is taken of p{subject}"));
            self.images.push(self.world.processes[subject].disk.clone());
        }
        if self.chance(resign / 2) {
            let leader = self.world.last_leader();
            self.say(format_args!("p{leader} resigns"));
            self.world.processes[leader].group.resign();
        }
    }

    fn trim(&mut self) {
        self.say(format_args!("the logs are trimmed"));
        for process in self.world.processes.iter_mut().filter(|it| !it.is_paused) {
            for done in process.disk.flush_and_trim() {
                process.group.disk_done(replica(process.node), done);
            }
        }
    }

    /// One process for each node, with `copy` for its own. The order is random.
    fn cast(&mut self, copy: usize) -> Vec<usize> {
        let World { processes, rng, .. } = &mut self.world;
        let mut cast = self.current.clone();
        // What an earlier move has left behind may return.
        for &node in self.copied.iter().filter(|&&it| it != self.subject) {
            let copies = (0..processes.len()).filter(|&it| processes[it].node == node);
            cast[node] = rng.choice(copies.collect::<Vec<_>>()).expect("every node runs");
        }
        cast[processes[copy].node] = copy;
        rng.shuffle(&mut cast);
        cast
    }

    /// Whether these processes are a quorum in the eyes of `hub`.
    fn is_quorum(&self, hub: usize, these: &[usize]) -> bool {
        let processes = &self.world.processes;
        let is_there = |id: &&_| these.iter().any(|&it| replica(processes[it].node) == **id);
        let Membership { voters, outgoing, .. } = &processes[hub].report.membership;
        let is_majority = |of: &Vec<_>| 2 * of.iter().filter(is_there).count() > of.len();
        is_majority(voters) && (outgoing.is_empty() || is_majority(outgoing))
    }

    /// Leaves out most of the processes that `hub` can do without, but not `copy`.
    fn bare_quorum(&mut self, hub: usize, copy: usize) -> Vec<usize> {
        let is_copy = self.world.processes[hub].node == self.world.processes[copy].node;
        let mut these = self.cast(if is_copy { hub } else { copy });
        for spare in these.clone() {
            let rest: Vec<_> = these.iter().copied().filter(|&it| it != spare).collect();
            let id = replica(self.world.processes[spare].node);
            let is_learner = self.world.processes[hub].report.membership.learners.contains(&id);
            let odds = if spare == copy && self.has_twin() {
                15
            } else if is_learner {
                30
            } else {
                75
            };
            if spare != hub && self.is_quorum(hub, &rest) && self.chance(odds) {
                these = rest;
            }
        }
        these
    }

    /// Links `hub` to these processes, and those perhaps to each other. The rest stop or are cut off.
    fn gather(&mut self, hub: usize, these: &[usize]) {
        let (is_star, is_rest_linked) = (self.chance(80), self.chance(8));
        let closed = if self.chance(20) { Link::Held } else { Link::Cut };
        self.link(closed, |a, b| match (these.contains(&a), these.contains(&b)) {
            (true, true) => !is_star || a == hub || b == hub,
            (false, false) => is_rest_linked,
            _ => false,
        });
        let pauses = !is_rest_linked && self.chance(80);
        for (index, process) in self.world.processes.iter_mut().enumerate() {
            process.is_paused = pauses && !these.contains(&index);
        }
        for &other in these {
            let World { links, rng, .. } = &mut self.world;
            if rng.u8(..3) == 0 {
                links[other][hub] = Link::Slow(rng.u64(1..4));
            }
            match rng.u8(..40) {
                0 => links[other][hub] = closed,
                1 => links[hub][other] = closed,
                2..6 => links[hub][other] = Link::Slow(rng.u64(1..8)),
                _ => {}
            }
        }
        if self.chance(85) {
            self.world.lose_messages();
        }
    }

    /// Runs until one of these moments has come `times` times, or for so many steps.
    fn run(&mut self, until: &[Moment], mut times: usize, steps: usize) -> Verdict {
        let (reads, writes) = (self.chance(80), self.chance(60));
        if self.world.is_traced {
            self.say(format_args!("until {times} of {until:?}, writing: {writes}"));
            for (index, it) in self.world.processes.iter().enumerate() {
                let (paused, links) = (it.is_paused, &self.world.links[index]);
                println!("== p{index} paused: {paused} {links:?} {:?}", it.report);
            }
        }
        for step in 0..steps {
            if reads && step % 8 == 0 {
                self.world.offer_work(writes);
            }
            self.world.step()?;
            for &(moment, index) in &self.world.moments {
                let is_subject = self.world.processes[index].node == self.subject;
                if moment == Moment::Resumed && is_subject && index != self.successor {
                    self.original = std::mem::replace(&mut self.successor, index);
                }
                if until.contains(&moment) && times > 0 {
                    self.focus = index;
                    times -= 1;
                }
            }
            if times == 0 {
                break;
            }
        }
        Ok(())
    }

    fn play(&mut self, scene: Scene) -> Verdict {
        use Moment::*;
        self.say(format_args!("{scene:?}"));
        if self.chance(70) {
            self.heal();
        }
        let (count, leader) = (self.world.processes.len(), self.world.last_leader());
        let times = 1 + self.world.rng.usize(..3) * self.world.rng.usize(..3);
        let copy = if self.chance(85) { self.original } else { self.successor };
        let (hub, mut these, until, times): (_, _, &[_], _) = match scene {
            Scene::Change => {
                let these = if self.chance(50) {
                    self.cast(leader)
                } else {
                    self.bare_quorum(leader, copy)
                };
                let until = [&[LoggedChange][..], &[AppliedChange], &[AppliedChange]];
                (leader, these, until[self.world.rng.usize(..3)], times)
            }
            Scene::Election => {
                let is_voter = |&it: &usize| self.is_voter(it) && it != leader;
                let mut voters: Vec<_> = (0..count).filter(is_voter).collect();
                voters.extend(self.outsiders().flat_map(|it| [it; 3]));
                let hub = self.world.rng.choice(voters).unwrap_or(leader);
                let until = [&[Elected], &[Elected], &[Elected], &[Ready], &[Voted]];
                (hub, self.bare_quorum(hub, copy), until[self.world.rng.usize(..5)], 1)
            }
            Scene::Claim | Scene::Grant => {
                let is_silent = |&it: &usize| {
                    let Process { node, report, .. } = &self.world.processes[it];
                    *node == self.subject && report.silent
                };
                let hub = match (self.nodes..count).rfind(is_silent) {
                    Some(waiting) if self.chance(70) => waiting,
                    _ => self.start_copy(),
                };
                // It is the processes that a claim can do without that are dangerous.
                let mut these = self.cast(hub);
                let Membership { voters, outgoing, .. } =
                    &self.world.processes[self.successor].report.membership;
                let is_voter = |id| voters.contains(&id) || outgoing.contains(&id);
                let spared = these.iter().copied().find(|&it| it != hub);
                let spared = spared.filter(|_| self.world.rng.u8(..3) == 0);
                these.retain(|&it| {
                    let is_needed = is_voter(replica(self.world.processes[it].node));
                    it == hub || Some(it) != spared && (is_needed || self.world.rng.u8(..3) == 0)
                });
                match scene {
                    Scene::Claim => (hub, these, &[Resumed], 1),
                    _ => (hub, these, &[Claimed, Granted], times + 1),
                }
            }
            Scene::Commit => (leader, self.bare_quorum(leader, copy), &[Committed], times),
            Scene::PowerCut => {
                let hub = if self.chance(50) { self.start_copy() } else { self.anyone() };
                let mut these = self.cast(hub);
                let missing = these.iter().position(|&it| it != hub && self.is_voter(it));
                these.swap_remove(missing.unwrap_or(0));
                for index in these.clone() {
                    if self.chance(70) {
                        let reboots = self.chance(75);
                        self.restart(index, reboots);
                    }
                }
                self.link(Link::Cut, |a, b| these.contains(&a) && these.contains(&b));
                self.world.processes.iter_mut().for_each(|it| it.is_paused = false);
                self.strike();
                let until = [Granted, Resumed, Elected, Committed][self.world.rng.usize(..4)];
                return self.run(&[until], times, 90);
            }
            Scene::Anything => {
                let hub = self.anyone();
                let these = (0..count).filter(|&it| it == hub || self.chance(70)).collect();
                (hub, these, &[Elected, Ready, Committed, AppliedChange, Resumed], times)
            }
        };
        let replicates = matches!(scene, Scene::Change | Scene::Commit) || until == [Ready];
        if replicates && !self.has_twin() {
            let mut rest = self.cast(hub);
            rest.retain(|&it| Some(it) != self.laggard || it == hub);
            if these.iter().any(|it| !rest.contains(it)) {
                these = rest;
            }
        }
        self.gather(hub, &these);
        self.strike();
        let patience = if self.chance(10) { self.world.rng.usize(..10) } else { 90 };
        self.run(until, times, patience)?;
        // The disks may catch up with what has happened, while nobody hears of it.
        if self.chance(50) {
            self.link(Link::Cut, |_, _| false);
            self.world.lose_messages();
            let steps = self.world.rng.usize(..12);
            self.run(&[], 1, steps)?;
        }
        Ok(())
    }

    /// Whether this process takes part, and counts itself among the voters.
    pub fn is_voter(&self, index: usize) -> bool {
        let Report { replica, membership, silent, .. } = &self.world.processes[index].report;
        !silent && (membership.voters.contains(replica) || membership.outgoing.contains(replica))
    }

    /// If those that lack the last commit look like a quorum, lets them try to elect a leader.
    pub fn tempt(&mut self, copy: usize) -> Verdict {
        let mut these = self.cast(copy);
        these.retain(|&it| !self.world.has_everything(it));
        // One that is silent may yet be let in, by the map or by a claim that leaves a voter out.
        let may_vote = |it| self.kind != Kind::Shard || self.is_voter(it);
        let hub = these.iter().find(|&&it| may_vote(it) && self.is_quorum(it, &these));
        if hub.is_none() {
            return Ok(());
        }
        self.say(format_args!("{these:?} lack a commit"));
        self.heal();
        self.world.map_odds = 30;
        self.link(Link::Cut, |a, b| these.contains(&a) && these.contains(&b));
        self.world.lose_messages();
        for (index, process) in self.world.processes.iter_mut().enumerate() {
            process.is_paused = !these.contains(&index);
        }
        self.run(&[Moment::Ready], 1, 120)
    }

    /// The group starts, and usually begins to change its members.
    pub fn begin(&mut self) -> Verdict {
        self.heal();
        self.run(&[], 1, 25)?;
        if self.chance(50) {
            self.trim();
        }
        if self.chance(90) {
            self.change_target();
            let laggard = self.laggard;
            self.link(Link::Cut, |a, b| Some(a) != laggard && Some(b) != laggard);
            // Each change is logged by every member, and the first only adds a learner.
            let changes = self.world.target.len() + self.world.rng.usize(..9);
            self.run(&[Moment::LoggedChange], changes, 100)?;
        }
        Ok(())
    }

    /// Sound disks reboot under a load that never ends, and must all take part again.
    pub fn reboot_on_slow_links(&mut self) -> Verdict {
        self.begin()?;
        self.heal();
        let World { links, rng, .. } = &mut self.world;
        for link in links.iter_mut().flatten() {
            *link = if rng.u8(..3) == 0 { Link::Slow(rng.u64(..10)) } else { Link::Open };
        }
        let slow: Vec<_> =
            (0..self.nodes).filter(|_| rng.bool()).map(|it| replica(it).node()).collect();
        for _ in 0..self.world.rng.usize(1..5) {
            let (index, reboots) = (self.anyone(), self.chance(75));
            self.restart(index, reboots);
            self.world.processes.iter_mut().for_each(|it| it.group.set_slow_nodes(&slow));
            let steps = self.world.rng.usize(..30);
            self.run(&[], 1, steps)?;
        }
        for _ in 0..2000 {
            self.world.offer_work(true);
            self.world.step()?;
            if self.world.target.iter().all(|&it| !self.world.processes[it].report.silent) {
                return Ok(());
            }
        }
        Err("a replica stays silent".into())
    }

    /// Plays the scene that this seed stands for.
    pub fn go_on(&mut self, seed: u16) -> Verdict {
        use Scene::*;
        self.world.rng.seed(self.world.steps << 16 | u64::from(seed));
        let Report { replica, leader, .. } = self.world.processes[self.world.last_leader()].report;
        let scenes: &[_] = match (self.has_twin(), leader == Some(replica)) {
            _ if self.kind != Kind::Shard && seed.is_multiple_of(5) => &[PowerCut],
            _ if seed.is_multiple_of(7) => &[Change, Claim, Grant, Commit, Anything],
            (false, true) => &[Change, Change, Election, Claim, Claim],
            (false, false) => &[Election, Claim, Claim, Grant],
            (true, true) => &[Commit, Commit, Change, Election],
            (true, false) => &[Election],
        };
        self.play(scenes[usize::from(seed) % scenes.len()])?;
        let is_sound = |it: &&Process| !self.copied.contains(&it.node);
        match self.world.processes.iter().filter(is_sound).find(|it| it.is_found_old) {
            Some(it) => Err(format!("a sound disk is condemned: p{}", it.node)),
            None => Ok(()),
        }
    }

    /// Whether a copy has taken part, and its original has yet to notice.
    pub fn has_twin(&self) -> bool {
        let is_active = |it: usize| !self.world.processes[it].report.silent;
        self.successor != self.original && is_active(self.successor) && is_active(self.original)
    }

    /// The voters that a copy would not ask, or has not asked.
    pub fn outsiders(&self) -> impl Iterator<Item = usize> {
        let processes = &self.world.processes;
        let Membership { voters, outgoing, .. } = &processes[self.successor].report.membership;
        let is_listed = |id| voters.is_empty() || voters.contains(&id) || outgoing.contains(&id);
        let others = self.current.iter().copied().filter(|&it| processes[it].node != self.subject);
        others.filter(|&it| self.is_voter(it)).filter(move |&it| match self.has_twin() {
            true => self.is_unaware(it, self.successor),
            false => !is_listed(replica(processes[it].node)),
        })
    }

    /// Whether this process has yet to hear of the last claim that `copy` has recorded.
    pub fn is_unaware(&self, index: usize, copy: usize) -> bool {
        let known = |it: usize| {
            let record = self.world.processes[it].disk.record.as_ref()?;
            record.verification.known.0.get(&replica(self.subject))
        };
        known(index) < known(copy)
    }
}
