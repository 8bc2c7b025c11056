//! Turns format 7, which commit dffd4bf wrote, into format 10.
//!
//! A struct is encoded as its fields in a row, just as a tuple is. So each type here is a tuple, with
//! plain numbers for IDs, and stays right whatever becomes of the type that it stands for. Most only gained
//! fields, which get the value that means "none" or "not known".

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, GroupId, Timestamp,
    codec::{self, Malformed},
    protocol::{Attempt, Refusal, WriteResult},
    request::Receipt,
    step::Step,
    users::Users,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{Conversion, Converted, Record, Rows};

pub(super) const CONVERSION: Conversion =
    Conversion { record, row, term, prefixes: &[&[0], &[4]], obstacle };

/// How `None`, `false`, an empty list and a variable-length 0 are all encoded.
const NOTHING: u8 = 0;
const INTENT_NAME_BYTES: usize = 18;

type Position = (u64, u64);
/// A replica, its term, its vote, its commit index, its log's terms and its group's first voters.
type HardState = (u64, u64, Option<u64>, u64, Vec<Position>, Vec<u64>);
/// Its evidence, its incarnation, those of the other replicas, and whether it has diverged.
type Verification = (Option<u64>, u64, BTreeMap<u64, u64>, bool);
/// Those two, the entries that the log holds, and the last one that it has discarded.
type Header = (HardState, Verification, (Option<RangeInclusive<u64>>, u64));
/// A node's ID, its three addresses, its zone, its workers and its role.
type Member = (u64, String, String, String, String, u16, u32);
/// Its source, its term, and the outcomes of the source's intents.
type Rebuild = (u64, u64, Vec<(Attempt, (Timestamp, Option<Receipt>))>);
/// The target, leaving and first replicas, the generation, any rebuild, the number of replicas before
/// it, and whether a promotion is put off.
type Assignment = ([Vec<u64>; 3], u16, Option<Rebuild>, u8, bool);
/// Its cluster, its version, the number of shards, the members, the groups and the users.
type ShardMap = (u64, u64, u16, BTreeMap<u64, Member>, BTreeMap<u16, Assignment>, Users);
/// The transaction's first start, its anchor, this shard's slot, the steps, and the ID that it has locked.
type Intent = (Timestamp, u16, u16, Vec<Step>, Option<Blob>);
/// Its result, its anchor, the unresolved participants, and the receipt that one of them is owed.
type TxnRecord = (Result<WriteResult, Refusal>, u16, Vec<u16>, Option<(u16, u64, Blob)>);

fn record(kind: Record, bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
    Ok(match kind {
        Record::Header => {
            let (mut state, verification, rest): Header = codec::decode(bytes)?;
            state.1 = term(state.1);
            state.4.iter_mut().for_each(|position| position.0 = term(position.0));
            // It is not rolled back, knows no fork and no site, and has not been salvaged.
            codec::encode(&(state, verification, [NOTHING; 4], rest))
        }
        Record::Applied => {
            let (replica, position, members): (u64, Position, [Vec<u64>; 3]) =
                codec::decode(bytes)?;
            // No leader would work towards a target older than its group's newest replica.
            let newest = members.iter().flatten().map(|&replica| replica as u16).max();
            let position = (term(position.0), position.1);
            codec::encode(&(replica, position, &members, newest.map_or(0, next_generation)))
        }
        Record::Node => {
            let mut rest = bytes;
            let (claim, map): (Option<(u64, String)>, Option<ShardMap>) = codec::take(&mut rest)?;
            [&codec::encode(&(claim, map.map(shard_map))), rest].concat()
        }
    })
}

fn row(group: GroupId, name: &[u8], value: &[u8]) -> Result<Converted, Malformed> {
    Ok(Converted::Value(match (group == GroupId::MAP, name) {
        (true, [1, ..]) => codec::encode(&assignment(codec::decode(value)?)),
        (true, [3, ..]) => codec::encode(&last_delta(version(codec::take(&mut { value })?))),
        (false, [0, 1, ..]) if name.len() == INTENT_NAME_BYTES => intent(value)?,
        // This is the seal on a vote in a parallel commit.
        (false, [0, 1, .., 1]) => return Ok(Converted::Gone),
        (false, [0, 2, ..]) => txn_records(value)?,
        (false, [0, 9]) => history_settings(value)?,
        (false, [4, ..]) => history_page(value)?,
        _ => return Ok(Converted::Same),
    }))
}

/// The client of a parallel commit may have been answered before any shard had logged the outcome. Only
/// the votes of all its shards can settle it, and format 10 has no way to collect them.
fn obstacle(rows: &Rows) -> Result<Option<&'static str>, Malformed> {
    let is_intent = |name: &[u8]| name.starts_with(&[0, 1]) && name.len() == INTENT_NAME_BYTES;
    // mutant: migration_obstacle
    for (_, value) in rows.iter().filter(|(name, _)| is_intent(name)) {
        if let (_, true) = codec::take::<(Intent, bool)>(&mut &value[..])? {
            return Ok(Some(
                "it holds a parallel commit that only the release which wrote it can finish. Start \
                 that release with no clients, wait until `tallyport status` shows no open intents, \
                 and stop it again",
            ));
        }
    }
    Ok(None)
}

/// In format 10 the generation also rises when a replica leaves the target. One step for all stands for those.
fn next_generation(generation: u16) -> u16 {
    generation.saturating_add(1)
}

fn assignment((replicas, generation, rebuild, before, defers): Assignment) -> impl Serialize {
    let rebuild = rebuild.map(|(source, old_term, commits)| {
        let commits: Vec<_> = commits.into_iter().map(|commit| (commit, NOTHING)).collect();
        // With no evidence, a rebuild that has yet to begin needs another `tallyport recover`.
        (source, term(old_term), commits, NOTHING)
    });
    (replicas, next_generation(generation), rebuild, before, defers, NOTHING)
}

/// The high bits of a term, and of the map's version, count recoveries. In format 10 they begin at bit 48.
fn widen(old: u64, first_bit: u32) -> u64 {
    (old >> first_bit) << 48 | old & ((1 << first_bit) - 1)
}

fn term(old: u64) -> u64 {
    widen(old, 44)
}

fn version(old: u64) -> u64 {
    widen(old, 40)
}

/// A map's stamp is the hash of its last delta, which most nodes do not have. So every delta is emptied,
/// and the stamp follows from the version alone. The base is no map's stamp, so none is ever applied, and a
/// node that is behind gets the whole map.
fn last_delta(version: u64) -> impl Serialize {
    (version, u64::MAX, [NOTHING; 4])
}

fn shard_map((cluster, old, shards, members, groups, users): ShardMap) -> impl Serialize {
    let stamp = xxh3_64(&codec::encode(&last_delta(version(old))));
    let groups: BTreeMap<_, _> = groups.into_iter().map(|(id, it)| (id, assignment(it))).collect();
    (cluster, version(old), stamp, shards, members, groups, users, NOTHING)
}

/// Any vote is left out, since [`obstacle`] has seen that the log goes on to resolve its intent.
fn intent(mut value: &[u8]) -> Result<Vec<u8>, Malformed> {
    let intent: Intent = codec::take(&mut value)?;
    // The coordinator on worker 0 of node 0 never answers, so the anchor alone settles the intent.
    let coordinator = (0u64, 1u32, 0u16);
    Ok(codec::encode(&(intent, coordinator, [NOTHING; 2])))
}

fn txn_records(mut page: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut converted = Vec::new();
    while !page.is_empty() {
        let (attempt, record): (Attempt, Option<TxnRecord>) = codec::take(&mut page)?;
        // It is no copy, and names no first attempt.
        codec::encode_into(&(attempt, record.map(|it| (it, [NOTHING; 2]))), &mut converted);
    }
    Ok(converted)
}

fn history_settings(value: &[u8]) -> Result<Vec<u8>, Malformed> {
    #[derive(Deserialize)]
    struct Settings {
        /// The fields from the period to whether history is interrupted.
        first: (u32, [u8; 16], Timestamp, Timestamp, i64, bool),
        rebuilt_in: u64,
        first_bucket: Option<u64>,
        leases: BTreeMap<u64, (Timestamp, u32)>,
        _highest_granted: Timestamp,
        cutoff: i64,
    }
    let Settings { first, rebuilt_in, first_bucket, leases, cutoff, .. } = codec::decode(value)?;
    let (rebuilt, leases) = ((term(rebuilt_in), Timestamp(0)), (leases, NOTHING, Timestamp(0)));
    Ok(codec::encode(&(first, rebuilt, first_bucket, leases, cutoff, [NOTHING; 4])))
}

fn history_page(mut page: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut converted = Vec::with_capacity(page.len() + page.len() / 16);
    while let Some(&kind) = page.split_off_first() {
        let item = codec::take_bytes(&mut page).ok_or(Malformed::new("the page is cut short"))?;
        // A record's time is not in doubt, and it names no collection that was emptied.
        let added: &[u8] = if kind == 0 { &[NOTHING; 2] } else { &[] };
        converted.push(kind);
        codec::put_bytes(&[item, added].concat(), &mut converted);
    }
    Ok(converted)
}
