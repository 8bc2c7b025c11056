//! Random stories in which replicas are cloned, moved and rolled back while their group changes members.
//!
//! No commit may be lost, no term may have two leaders, and no deposed leader may confirm a read. In
//! most stories one node's disk is copied and rolled back at will, and its copies run side by side. In
//! the rest any node may move, and what it leaves behind runs on. No disk is ever trusted.
//!
//! More [kinds](Kind) of story cover the shard map's own group, the shards whose runs it records, and tickets.
//!
//! `SEEDS=0..8 STORIES=100000` in the environment runs more. A failure prints a `STORY=...`, which tells
//! that story alone with all its messages. journal/decisions/clone-search.md says what the search has found.

mod runs;
mod search;
mod story;
mod world;

use std::ops::Range;

use tallyport_model::{
    ClusterId,
    disk::{Evidence, Fingerprint, Site},
};

use self::{
    runs::Runs,
    story::{Kind, Story},
    world::{Link, Process, World},
};

fn setting(name: &str, default: &str) -> String {
    std::env::var(name).unwrap_or(default.into())
}

fn seeds(default: &str) -> Range<u64> {
    let seeds = setting("SEEDS", default);
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_copy_of_a_disk_loses_a_commit_or_makes_a_second_leader() {
    search_among(Kind::Shard);
}

#[test]
fn no_copy_of_a_disk_does_so_in_a_group_that_restarts_without_one_of_its_many_voters() {
    search_among(Kind::Map);
}

#[test]
fn no_copy_of_any_stopped_disk_does_so_while_the_map_records_runs() {
    search_among(Kind::Witnessed);
}

#[test]
fn no_copy_of_a_disk_does_so_while_nodes_reboot_on_tickets() {
    search_among(Kind::Ticketed);
}

#[test]
fn a_voter_of_the_map_leaves_out_one_that_is_missing_only_if_it_has_not_moved() {
    for has_moved in [false, true] {
        let mut world = World::new(Kind::Map, fastrand::Rng::with_seed(0), 5, 5);
        world.links.iter_mut().for_each(|links| links.fill(Link::Open));
        (0..50).for_each(|_| world.step().unwrap());
        // The leader is gone, and the others reach only the last voter.
        for (from, links) in world.links.iter_mut().enumerate() {
            let is_open = |to| from.min(to) > 0 && from.max(to) == 4;
            *links = (0..5).map(|to| if is_open(to) { Link::Open } else { Link::Cut }).collect();
        }
        let Process { disk, site, .. } = &world.processes[4];
        let elsewhere = Site::new(ClusterId(1), "elsewhere", Fingerprint::default());
        let (disk, site) = (disk.clone(), if has_moved { elsewhere } else { *site });
        world.start(4, 4, disk, Evidence { id: 1, is_rolled_back: false }, site, Runs::default());
        (0..200).for_each(|_| world.step().unwrap());
        assert_eq!(world.processes[4].report.silent, has_moved);
    }
}

fn search_among(kind: Kind) {
    if let Some((seed, scenes)) = setting("STORY", "").split_once(':') {
        let scenes = scenes.split(',').map(|scene| scene.parse().unwrap());
        return search::tell(kind, &(seed.parse().unwrap(), scenes.collect()), |_, _| {}).unwrap();
    }
    let stories = setting("STORIES", "8000").parse().unwrap();
    let mut is_sound = true;
    for seed in seeds("0..1") {
        if let Some(((story, scenes), failure)) = search::search(kind, seed, stories) {
            let scenes: Vec<_> = scenes.iter().map(u16::to_string).collect();
            println!("seed {seed}: {failure}: STORY={story}:{}", scenes.join(","));
            is_sound = false;
        }
    }
    assert!(is_sound);
}

#[test]
fn replicas_that_reboot_on_slow_links_during_a_change_of_members_take_part_again() {
    for seed in seeds("0..4000") {
        if let Err(failure) = Story::new(Kind::Shard, seed).reboot_on_slow_links() {
            panic!("\nseed {seed}: {failure}");
        }
    }
}
