//! Whether the copies of all of a cluster's disks form one consistent cut.
//!
//! Each shard recovers from its own replicas' copies, so copies from different moments would hold parts
//! of transactions. They form a cut if no node has heard from a run of another that began after that
//! one's copy ends. Only a node that stopped cleanly can say all that it heard.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    NodeId,
    disk::Recovered,
    last_run::{LastRun, Provenance},
    sync_clock::STAGGERED,
};

const REMEDY: &str = "restore a backup, or stop every node of the original before you copy any; if \
    these are the nodes' own latest files, or you accept that coins may have been made or lost, start \
    each node with --accept-partial-transactions, after deleting the file ACCEPTED in its directory if \
    it has that flag already";

/// What an operator is told of copies that are refused for this reason.
pub(super) fn advice(why: &str) -> String {
    format!("{STAGGERED}, since {why}; {REMEDY}")
}

/// Why the copies may be from different moments.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// This node's files were copied while it ran, or after a crash.
    NotStopped(NodeId),
    /// This node ran again after its files were copied, and before another's were.
    RanAgain(NodeId),
    /// This node's files had been put back before, and nothing had confirmed them.
    Unconfirmed(NodeId),
    /// Nothing links the last run of this node to those of the others.
    Unlinked(NodeId),
}

impl Doubt {
    /// A clause that begins with the name of the node.
    pub fn describe(&self, name: impl Fn(NodeId) -> String) -> String {
        let (node, what) = match *self {
            Doubt::NotStopped(node) => (node, "had not been stopped cleanly when it was copied"),
            Doubt::RanAgain(node) => (node, "was started again before the others were copied"),
            Doubt::Unconfirmed(node) => (node, "was already waiting on an older copy"),
            Doubt::Unlinked(node) => (node, "did not last run together with the others"),
        };
        format!("{} {what}", name(node))
    }
}

pub(super) fn provenance(disk: &Recovered) -> Provenance {
    let mut records = disk.replicas.iter().map(|replica| &replica.record.verification);
    let is_waiting = records.len() > 0 && records.clone().all(|it| it.evidence.is_none());
    Provenance {
        last_run: disk.last_run.clone(),
        is_latest: disk.is_latest,
        is_unconfirmed: is_waiting || records.any(|it| it.is_rolled_back),
    }
}

/// Checks what can be checked of a copy that comes after the others have begun their cluster.
pub(super) fn check_latecomer(node: NodeId, copy: &Provenance) -> Result<(), Doubt> {
    let is_unsealed = copy.last_run.as_ref().is_some_and(|run| run.seal.is_none());
    if is_unsealed && !copy.is_latest { Err(Doubt::NotStopped(node)) } else { Ok(()) }
}

/// Checks the copies of the members that are present. Those of an earlier release can show nothing, and pass.
pub(super) fn check(copies: &BTreeMap<NodeId, &Provenance>) -> Result<(), Doubt> {
    if copies.len() == 1 || copies.values().all(|copy| copy.last_run.is_none()) {
        return Ok(());
    }
    if let Some((&node, _)) = copies.iter().find(|(_, copy)| copy.is_unconfirmed) {
        return Err(Doubt::Unconfirmed(node));
    }
    if copies.values().all(|copy| copy.is_latest) {
        return Ok(());
    }
    let mut runs = BTreeMap::<NodeId, &LastRun>::new();
    for (&node, copy) in copies {
        // mutant: cut_unsealed
        let sealed = copy.last_run.as_ref().filter(|run| run.seal.is_some());
        runs.insert(node, sealed.ok_or(Doubt::NotStopped(node))?);
    }

    // A node that has crashed has forgotten whom it heard, so silence is no proof without a link.
    let mut links = BTreeMap::<NodeId, Vec<NodeId>>::new();
    for (&hearer, run) in &runs {
        for (&node, &heard) in &run.heard {
            match runs.get(&node) {
                // mutant: cut_ran_again
                Some(last) if heard > last.number => return Err(Doubt::RanAgain(node)),
                Some(last) if heard == last.number => {
                    links.entry(hearer).or_default().push(node);
                    links.entry(node).or_default().push(hearer);
                }
                _ => {}
            }
        }
    }
    let mut unlinked: BTreeSet<_> = runs.into_keys().collect();
    let mut reached = Vec::from_iter(unlinked.pop_first());
    while let Some(node) = reached.pop() {
        reached.extend(links.get(&node).into_iter().flatten().filter(|it| unlinked.remove(it)));
    }
    unlinked.pop_first().map_or(Ok(()), |node| Err(Doubt::Unlinked(node)))
}

#[cfg(test)]
mod tests {
    use tallyport_model::last_run::Seal;

    use super::*;

    /// A node that stopped cleanly in its run 5, having heard these runs of the others.
    fn stopped(heard: &[(u64, u64)]) -> Provenance {
        let heard = heard.iter().map(|&(node, run)| (NodeId(node), run)).collect();
        let seal = Some(Seal { sync_seq: 9, ticket: None });
        let last_run = Some(LastRun { number: 5, evidence: 1, heard, seal });
        Provenance { last_run, is_latest: false, is_unconfirmed: false }
    }

    fn running(is_latest: bool) -> Provenance {
        Provenance { last_run: Some(LastRun::default()), is_latest, is_unconfirmed: false }
    }

    fn verdict(copies: &[Provenance]) -> Result<(), Doubt> {
        check(&(0..).map(NodeId).zip(copies).collect())
    }

    #[test]
    fn nodes_that_were_stopped_together_form_a_cut_though_not_all_have_met() {
        let copies = [stopped(&[(1, 5), (2, 4), (7, 9)]), stopped(&[]), stopped(&[(1, 5)])];
        assert_eq!(verdict(&copies), Ok(()));
    }

    #[test]
    fn a_node_that_was_started_again_before_another_was_copied_spoils_the_cut() {
        let copies = [stopped(&[(1, 5), (2, 5)]), stopped(&[(0, 5)]), stopped(&[(0, 6)])];
        assert_eq!(verdict(&copies), Err(Doubt::RanAgain(NodeId(0))));
    }

    #[test]
    fn so_do_nodes_whose_last_runs_never_met() {
        let copies = [stopped(&[(1, 5)]), stopped(&[(2, 4)]), stopped(&[])];
        assert_eq!(verdict(&copies), Err(Doubt::Unlinked(NodeId(2))));
    }

    #[test]
    fn files_that_were_not_sealed_form_a_cut_only_if_all_are_the_latest() {
        assert_eq!(verdict(&[running(true), running(true)]), Ok(()));
        assert_eq!(verdict(&[running(false)]), Ok(()));
        let late = [running(false), running(true), stopped(&[])];
        assert_eq!(late.map(|it| check_latecomer(NodeId(0), &it).is_ok()), [false, true, true]);
        assert_eq!(
            verdict(&[stopped(&[(1, 0)]), running(true)]),
            Err(Doubt::NotStopped(NodeId(1)))
        );
        let waiting = Provenance { is_unconfirmed: true, ..running(true) };
        assert_eq!(verdict(&[running(true), waiting]), Err(Doubt::Unconfirmed(NodeId(1))));
    }
}
