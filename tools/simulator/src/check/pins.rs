//! Pinned snapshots and retired IDs. A pin is one moment, so unlike an ordinary key scan, all that is
//! seen through it must be exact.

use tallyport_model::{
    Blob, GroupId, HashMap, Slot, Timestamp,
    backup::Export,
    collections::{CollectionKind, List, OrderedKind, SortedSet},
    control::{Content, ControlRequest, ControlResponse, Entry, Page, Pin},
    key_scan::{Cursor, KeyScan, Scope},
    request::{Answer, Outcome, Request},
    step::UnixMillis,
};

use super::{
    Replay,
    keyspace::Moment,
    lists::{self, Tails},
    sequential::Value,
    sorted_sets::{self, without_tree},
};
use crate::{
    backup::RestoredState,
    history::Call,
    promise::{Promise, Verdict, ensure},
    rng::{Time, millis_of, wall_time},
};

/// The first byte of the name of every row of a key.
const KEY_SPACE: u8 = 1;

impl Replay<'_> {
    /// Returns `None` for the calls and answers that are not of this kind.
    pub(super) fn judge_pinned(&self, number: usize, call: &Call) -> Option<Verdict> {
        let (heard, answer) = call.heard.as_ref()?;
        Some(match (&call.request, answer) {
            (Request::Pin, Answer::Pinned(pin)) => self.check_pin(number, *pin),
            (Request::ReadPinned(pin, steps), Answer::Snapshot { outputs, .. }) => {
                self.check_snapshot(number, &steps.to_vec(), moment_of(*pin), &outputs.to_vec())
            }
            (Request::KeyScanPinned(pin, scope), Answer::KeyScan(key_scan)) => {
                self.check_pinned_key_scan(number, *pin, *scope, key_scan)
            }
            (Request::ReadPinned(..) | Request::KeyScanPinned(..), Answer::SnapshotLost) => Ok(()),
            (
                Request::Control {
                    shard: Some(shard),
                    control: ControlRequest::Export(Export { bookmark, .. }),
                },
                Answer::Control(responses),
            ) => match &responses[..] {
                [ControlResponse::Page(page)] if is_among_keys(bookmark) => {
                    self.check_keys(number, *shard, bookmark, page)
                }
                [ControlResponse::Page(page)] => {
                    self.check_receipts(number, *shard, bookmark, page)
                }
                [ControlResponse::Done | ControlResponse::Lost | ControlResponse::Full] => Ok(()),
                [ControlResponse::Occupied] if self.history.judged > 0 => Ok(()),
                _ => Err(Promise::Answered.broken(format!("call {number} got {responses:?}"))),
            },
            (Request::Control { .. } | Request::Unpin(_), Answer::Control(_)) => Ok(()),
            (_, Answer::Expired) => self.check_expiry(number, call, *heard),
            _ => return None,
        })
    }

    fn check_pin(&self, number: usize, pin: Pin) -> Verdict {
        for timeline in self.keys.values() {
            let missed = timeline.missed(None, pin.at, self.calls[number].sent);
            ensure!(missed.is_none(), FreshReads, "call {number} got {pin:?}, below {missed:?}");
        }
        for key in self.keys.keys() {
            self.check_expiry_has_begun(number, key, moment_of(pin))?;
        }
        self.check_expire_together(number, &self.keys.keys().copied().collect(), moment_of(pin))
    }

    fn state_at(&self, moment: Moment) -> impl Iterator<Item = (&Blob, &Value)> {
        let all = self.keys.keys().map(move |&key| (key, self.seen(key, moment).0));
        all.filter(|(_, value)| **value != Value::Missing)
    }

    fn check_pinned_key_scan(
        &self,
        number: usize,
        pin: Pin,
        scope: Scope,
        key_scan: &KeyScan,
    ) -> Verdict {
        let unnamed = self
            .state_at(moment_of(pin))
            .map(|(key, _)| key)
            .filter(|key| !key_scan.names.contains(key));
        let is_right = match scope {
            Scope::Count => unnamed.count() as u64 == key_scan.others,
            Scope::Names { from, .. } => {
                let page = from..key_scan.next.unwrap_or(Cursor(Cursor::LIMIT));
                unnamed.filter(|key| page.contains(&Cursor::of(Slot::of(key), key))).count() == 0
            }
        };
        ensure!(is_right, WholeReads, "call {number} got {key_scan:?} at {pin:?}");
        Ok(())
    }

    /// Each entry of a page must be true of the pin. If a shard's pages of keys were read from the
    /// first to the last, then together they must hold each entry once, with fields after their key.
    fn check_keys(&self, number: usize, shard: GroupId, from: &Blob, page: &Page) -> Verdict {
        let at = page.at;
        let own = self
            .state_at(Moment::at(at))
            .filter(|(key, _)| self.history.owners.at(key, at) == shard);
        let mut unseen: HashMap<_, _> = own
            .flat_map(|(key, value)| entries(key, value, None))
            .map(|it| (place(&it), it))
            .collect();
        let (mut page, mut current_key, mut tails) = (page, None, Tails::default());
        loop {
            for entry in &page.entries {
                // A tail's positions follow from earlier rows, so only the first page can tell them.
                let comparable = without_tree(entry).map(|it| match from.is_empty() {
                    true => tails.place(it),
                    false => lists::place_among(it, unseen.values()),
                });
                let expected = comparable.as_ref().and_then(|it| unseen.remove(&place(it)));
                ensure!(
                    expected == comparable,
                    WholeReads,
                    "call {number} exported {entry:?} at {at:?}, and not {expected:?}"
                );
                current_key = if entry.is_key() { Some(&entry.name) } else { current_key };
                let is_in_order = !from.is_empty() || current_key == Some(&entry.name);
                ensure!(is_in_order, WholeReads, "call {number} exported {entry:?} astray");
            }
            let Some(next) = page.next.as_ref().filter(|next| is_among_keys(next)) else { break };
            let Some(following) = self.page_at(at, shard, next) else { return Ok(()) };
            page = following;
        }
        let missed = unseen.values().next().filter(|_| from.is_empty());
        ensure!(missed.is_none(), WholeReads, "call {number} at {at:?} left out {missed:?}");
        // Receipts are judged only from a page's bookmark on, so the first must come before them all.
        let is_at_start = page.next.as_ref().is_some_and(|next| next.len() == 1);
        ensure!(is_at_start, OneOutcome, "call {number} goes on at {:?}", page.next);
        Ok(())
    }

    /// The page of this timestamp that some call got from this bookmark.
    fn page_at(&self, at: Timestamp, shard: GroupId, bookmark: &Blob) -> Option<&Page> {
        let asks = |call: &&Call| {
            matches!(&call.request, Request::Control { shard: asked, control: ControlRequest::Export(it) }
                if *asked == Some(shard) && it.bookmark == *bookmark)
        };
        self.calls.iter().filter(asks).find_map(|call| match call.answer()? {
            Answer::Control(responses) => match &responses[..] {
                [ControlResponse::Page(page)] if page.at == at => Some(page),
                _ => None,
            },
            _ => None,
        })
    }

    /// A restore has exactly the keys of its moment, and the outcomes of exactly the commits up to it.
    pub(super) fn check_restored(&self, state: &RestoredState) -> Verdict {
        let RestoredState { at, entries: restored, retention_cutoff, .. } = state;
        let expected =
            self.state_at(Moment::at(*at)).flat_map(|(key, value)| entries(key, value, None));
        let mut unseen: HashMap<_, _> = expected.map(|it| (place(&it), it)).collect();
        let mut outcomes = HashMap::default();
        let (mut restored, mut tails) =
            (Vec::from_iter(restored.iter().filter_map(without_tree)), Tails::default());
        restored.sort_by_key(|entry| lists::name_in_tail(entry).cloned());
        let restored = Vec::from_iter(restored.into_iter().map(|entry| tails.place(entry)));
        for entry in &restored {
            if let Content::Receipt(receipt) = &entry.content {
                outcomes.insert(&entry.name, &receipt.outcome);
            } else {
                let right = unseen.remove(&place(entry));
                ensure!(
                    right.as_ref() == Some(entry),
                    WholeBackup,
                    "{at:?} has {entry:?}, and not {right:?}"
                );
            }
        }
        let missed = unseen.values().next();
        ensure!(missed.is_none(), WholeBackup, "{at:?} lacks {missed:?}");
        for (&id, owner) in &self.committed_ids {
            let ((committed_at, expected), found) = (&self.committed[owner], outcomes.remove(id));
            let is_right = match found {
                Some(Outcome::Committed { outputs, .. }) => {
                    outputs == expected && committed_at <= at
                }
                Some(Outcome::Aborted(_) | Outcome::Stopped(_)) => false,
                None => {
                    committed_at > at || made_at(id).is_some_and(|made| made < *retention_cutoff)
                }
            };
            ensure!(is_right, WholeBackup, "{at:?} has {found:?} for call {owner}");
        }
        let invented = outcomes.iter().find(|(_, it)| matches!(it, Outcome::Committed { .. }));
        ensure!(invented.is_none(), WholeBackup, "{at:?} has {invented:?}, which never committed");
        Ok(())
    }

    /// A backup has a commit's receipt if and only if it has the commit, or else retires its ID.
    /// Each must be on the page whose bookmarks enclose it.
    fn check_receipts(&self, number: usize, shard: GroupId, from: &Blob, page: &Page) -> Verdict {
        for (&id, owner) in
            self.committed_ids.iter().filter(|(id, _)| self.history.owners.at(id, page.at) == shard)
        {
            let (at, expected) = &self.committed[owner];
            let found = page.entries.iter().find(|entry| entry.name == *id);
            let row = [&from[..1], &place_among_receipts(id)].concat();
            let belongs =
                row[..] >= from[..] && page.next.as_ref().is_none_or(|it| row[..] < it[..]);
            let is_right = match found.map(|entry| &entry.content) {
                found if !belongs => found.is_none(),
                Some(Content::Receipt(receipt)) => {
                    let same = matches!(&receipt.outcome, Outcome::Committed { outputs, .. } if outputs == expected);
                    same && *at <= page.at
                }
                _ => *at > page.at || made_at(id).is_some_and(|made| made < page.retention_cutoff),
            };
            ensure!(
                is_right,
                OneOutcome,
                "call {number} at {:?} has {found:?} for call {owner}",
                page.at
            );
        }
        Ok(())
    }

    fn check_expiry(&self, number: usize, call: &Call, heard: Time) -> Verdict {
        let id = call.id().filter(|id| made_at(id).is_some());
        ensure!(id.is_some(), OneOutcome, "call {number} expired, with no UUIDv7");
        let made = id.and_then(made_at).expect("it was just found");
        let wall = millis_of(wall_time(heard) + self.history.skew);
        let is_old = self.calls.iter().filter(|other| other.sent <= heard).any(|other| {
            matches!(&other.request, Request::Control { control: ControlRequest::Retain(Some(period)), .. }
                if period.seconds > 0 && made + i64::from(period.seconds) * 1000 <= wall)
        });
        ensure!(is_old, OneOutcome, "call {number} expired within every period that was set");
        let revived = self.calls.iter().position(|other| {
            other.id() == id
                && other.sent > heard
                && matches!(other.answer(), Some(Answer::Final(_)))
        });
        ensure!(
            revived.is_none(),
            OneOutcome,
            "call {number} expired, and {revived:?} was answered"
        );
        let later = id.and_then(|id| self.committed_ids.get(id));
        let later = later.filter(|&&other| self.calls[other].sent > heard);
        ensure!(later.is_none(), OneOutcome, "call {number} expired, and then {later:?} committed");
        Ok(())
    }
}

fn moment_of(Pin { at, expired_through, .. }: Pin) -> Moment {
    Moment { at, expired_through }
}

/// Receipts without a time come first, and the rest follow in the order of their times.
fn place_among_receipts(id: &Blob) -> Vec<u8> {
    let time = made_at(id).map_or(vec![0], |made| [&[1], &made.to_be_bytes()[2..]].concat());
    let (cursor, length) = (Cursor::of(Slot::of(id), id).0, id.len() as u16);
    [&time[..], &cursor.to_be_bytes(), &length.to_be_bytes(), id].concat()
}

/// The time in an ID that the workload gave one.
fn made_at(id: &Blob) -> Option<i64> {
    let (_, uuid) = str::from_utf8(id).ok()?.split_once('@')?;
    i64::from_str_radix(&uuid[..13].replace('-', ""), 16).ok()
}

/// Whether a page from this bookmark holds keys, and not receipts.
fn is_among_keys(bookmark: &Blob) -> bool {
    bookmark.first().is_none_or(|&space| space == KEY_SPACE)
}

/// The key that an entry belongs to, and its field if it is one.
fn place(entry: &Entry) -> (Blob, Option<Blob>) {
    match &entry.content {
        Content::Field { field, .. } => (entry.name.clone(), Some(field.clone())),
        _ => (entry.name.clone(), None),
    }
}

/// What a backup must hold for one key.
fn entries(key: &Blob, value: &Value, expires: Option<UnixMillis>) -> Vec<Entry> {
    let collection = |kind, size: usize, bytes: usize| Content::Collection {
        size: size as u64,
        kind,
        expires,
        bytes: bytes as u64,
    };
    let field = |(field, value): (&Blob, &Blob)| Content::Field {
        field: field.clone(),
        value: value.clone(),
    };
    let (head, fields) = match value {
        Value::Missing => return Vec::new(),
        Value::Expiring(value, at) => return entries(key, value, Some(*at)),
        Value::String(value) => (Content::String { value: value.clone(), expires }, Vec::new()),
        Value::Hash(fields) => {
            let bytes = fields.iter().map(|(name, value)| name.len() + value.len()).sum();
            (
                collection(CollectionKind::HASH, fields.len(), bytes),
                fields.iter().map(field).collect(),
            )
        }
        Value::List(all) => {
            let fields = all.iter().map(|(&position, element)| field((&position.into(), element)));
            (collection(List::KIND, 0, 0), fields.collect())
        }
        Value::SortedSet(scores) => {
            let fields =
                scores.iter().map(|(name, score)| field((name, &sorted_sets::stored(*score))));
            (collection(SortedSet::KIND, 0, 0), fields.collect())
        }
        Value::Set(members) => {
            let fields = members.iter().map(|member| field((member, &Blob::default())));
            (
                collection(
                    CollectionKind::SET,
                    members.len(),
                    members.iter().map(|it| it.len()).sum(),
                ),
                fields.collect(),
            )
        }
    };
    [head].into_iter().chain(fields).map(|content| Entry { name: key.clone(), content }).collect()
}
