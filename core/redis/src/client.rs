//! What commands can see and change of their connection.

mod checked_read;
pub mod consumer;
mod contention;
pub mod listing;
pub mod modes;
pub mod multi;
pub mod read_modify_write;
mod subscriptions;
pub mod tail;
pub mod time_order;

use std::net::SocketAddr;

use slab::Slab;
use tallyport_model::{
    Blob, Instant, SlotMap,
    control::{ControlRequest, Pin},
    pubsub::Topic,
    request::{Outcome, Request},
    step::{Op, Outputs, Traits, UnixMillis, Writes},
};

use crate::{
    acl::Access,
    api::Call,
    client::{
        consumer::Consumer,
        multi::{Block, Exec},
        read_modify_write::{Ending, ReadModifyWrite},
    },
    error::{Error, Result},
    limits::{MAX_ASYNC, MAX_IN_FLIGHT_BYTES},
    plan::{
        lifetimes,
        scripts::{Scripts, Setting},
    },
    reply::{ReplyFormat, outcome},
    resp::{Protocol, Replies},
    script_cache::is_for_library,
};

const ONLY_READS: &str = "ERR only keys can be read inside a snapshot; send SNAPSHOT END first";

#[derive(Default)]
pub struct Client {
    pub id: u64,
    pub name: Blob,
    pub address: Option<SocketAddr>,
    pub connected_at: Instant,
    pub modes: modes::Modes,
    pub subscriptions: subscriptions::Subscriptions,
    /// How much memory the node has left for its clients, if it has said.
    pub room: Option<usize>,
    /// The command that was run or started last, or the first of a batch.
    pub command: &'static str,
    /// When the node read that command.
    pub read_at: Instant,
    pub library_name: Blob,
    pub library_version: Blob,
    pub access: Access,
    pub failed_logins: u8,
    pub replies: Replies,
    pub block: Block,
    /// Whether it has ever sent `MULTI`.
    pub has_opened_block: bool,
    pub tail: tail::Tail,
    /// The most memory that the block may take, if the node has said.
    pub block_allowance: Option<usize>,
    /// How many bytes of steps the node would take in one request, if it has said.
    pub room_for_steps: Option<usize>,
    /// The latest that the wall time can be, if the node has said.
    pub time: Option<UnixMillis>,
    /// Between `SNAPSHOT BEGIN` and `END`.
    pub pin: Option<Pin>,
    /// When its session was last polled.
    pub now: Instant,
    /// After `CLIENT PRIORITY LOW`.
    pub has_lowered_priority: bool,
    /// After `CLIENT UNORDERED ON`.
    pub is_unordered: bool,
    /// Whether the connection came to the cluster-mode port.
    pub is_cluster_mode: bool,
    /// Whether it has ever had a name for which `CLUSTER` shows this node alone. Lettuce renames the
    /// connections that fetch its map.
    pub sees_one_node: bool,
    /// Whether the cluster has no other member, so that no client has another master.
    pub is_node_alone: bool,
    /// Which shard owns which slots, as far as the node knows.
    pub slots: SlotMap,
    /// No more commands will run.
    pub closing: bool,
    /// A call that the node has yet to collect.
    pub call: Option<Call>,
    /// The time from which that call's [lifetimes] count, if they are to be postponed.
    pub origin: Option<UnixMillis>,
    /// Whether the request that is about to be made has lifetimes, and the time is no longer known.
    pub lacks_time: bool,
    pub awaited: Option<Awaited>,
    pub async_requests: AsyncRequests,
}

/// What the call in flight was made for.
pub enum Awaited {
    /// One command, outside any block.
    Single(ReplyFormat),
    /// The same, for an intersection or difference, with the read-modify-write to run if its sets
    /// are too large.
    WholeSets(ReplyFormat, Box<Block>),
    /// `TXN`, `OUTCOME` or `PEEK`.
    Outcome,
    Watch(Vec<Blob>),
    Exec(Vec<ReplyFormat>),
    ReadModifyWrite(Box<ReadModifyWrite>),
    /// A queued script that has failed. A refusal has only this error's text, and not its kind.
    Failure(Error),
    /// A blocking pop, which is looking at its keys or is between two looks.
    Blocked,
    Locate,
    Topology(TopologyFormat),
    Admin,
    /// `INFO`, with the sections asked for.
    Info(Vec<Blob>),
    /// The time, for `CLIENT INFO`.
    ClientInfo,
    Clients(ClientsReply),
    PubSub(PubSubReply),
    /// The names to confirm, and whether they are being added.
    Subscriptions(Vec<Topic>, bool),
    /// The removal of all subscriptions, after which `RESET` goes on.
    Reset,
    SlowLog,
    /// `CONFIG GET`, with the names of the settings that it matched.
    Settings(Vec<&'static str>),
    LogIn(Box<Login>),
    SetUser,
    DeleteUsers,
    /// Whether the restore with this ID and epoch still commands every shard, in order to make this edit.
    RestoreFence(u64, u64, Box<crate::UserEdit>),
    Pin,
    Unpin,
    Archive,
    /// The time, in order to set this retention.
    NewRetention(u32),
    /// The shards' retention, which should be this if it was set.
    Retention(Option<u32>),
    /// `HISTORY`, with the retention period that every shard should have if it was set.
    History(Option<u32>),
    /// A page of the feed, or the time to ask for one.
    Changes(Box<Consumer>),
}

/// The subcommands of `CLUSTER` that describe the topology.
#[derive(Clone, Copy, PartialEq)]
pub enum TopologyFormat {
    Slots,
    Shards,
    Nodes,
    Info,
    MyId,
}

impl From<Ending> for Awaited {
    fn from(ending: Ending) -> Awaited {
        match ending {
            Ending::Single(reply_format) => Awaited::Single(reply_format),
            Ending::Exec(reply_formats) => Awaited::Exec(reply_formats),
            Ending::Txn => Awaited::Outcome,
        }
    }
}

/// A connection's `ASYNC` commands.
#[derive(Default)]
pub struct AsyncRequests {
    /// The client's number for each unanswered command, and what it waits for.
    pub unanswered: Slab<(Number, Awaited)>,
    /// A request that the node has yet to collect, with its place. No further command is compiled
    /// until it has, since a command's steps may take hundreds of times its bytes.
    pub uncollected: Option<(usize, Request)>,
    /// How many the node has room for, if it has said.
    pub room: Option<usize>,
    /// A running average, once there has been a reply that was no error.
    reply_bytes: Option<usize>,
}

impl AsyncRequests {
    const FIRST_GUESS: usize = 32 << 10;

    pub fn len(&self) -> usize {
        self.unanswered.len()
    }

    /// Whether a command must wait for earlier ones to be answered.
    #[inline]
    pub fn holds_back(&self, is_async: bool) -> bool {
        self.uncollected.is_some() || self.len() >= if is_async { self.most() } else { 1 }
    }

    /// How many may be unanswered, judging by the node's room and the size of recent replies.
    #[inline]
    pub fn most(&self) -> usize {
        let most = self.room.map_or(MAX_ASYNC, |room| room.min(MAX_ASYNC));
        let reply_bytes = self.reply_bytes.unwrap_or(Self::FIRST_GUESS);
        if self.has_room_for_replies(most) {
            most
        } else {
            MAX_IN_FLIGHT_BYTES.div_ceil(reply_bytes)
        }
    }

    /// Whether another request may join so many in flight, judging by the size of recent replies.
    pub fn has_room_for_replies(&self, in_flight: usize) -> bool {
        in_flight * self.reply_bytes.unwrap_or(Self::FIRST_GUESS) < MAX_IN_FLIGHT_BYTES
    }

    #[inline]
    pub fn note_reply(&mut self, bytes: usize) {
        self.reply_bytes = Some((self.reply_bytes.unwrap_or(Self::FIRST_GUESS) * 15 + bytes) / 16);
    }

    pub fn memory(&self) -> usize {
        self.unanswered.capacity() * size_of::<(Number, Awaited)>()
    }
}

/// A login whose password is being checked.
pub struct Login {
    pub user: String,
    pub greeting: Option<Greeting>,
}

/// What `HELLO` asked for.
pub struct Greeting {
    pub protocol: Protocol,
    pub name: Blob,
}

impl Client {
    pub fn call(&mut self, call: Call, awaited: Awaited) -> Result {
        self.call = Some(call);
        self.awaited = Some(awaited);
        Ok(())
    }

    pub fn request(&mut self, request: Request, awaited: Awaited) -> Result {
        self.call(Call::Request(request), awaited)
    }

    /// Whether its requests are to be admitted last and refused first.
    #[inline]
    pub fn is_low_priority(&self) -> bool {
        self.access.is_low_priority || self.has_lowered_priority
    }

    pub fn set_name(&mut self, name: Blob) {
        self.sees_one_node |= name.ends_with(listing::ONE_NODE_NAME.as_bytes());
        self.name = name;
    }

    pub fn start_read_modify_write(&mut self, block: Block) -> Result {
        let time_key = block.key_for_time();
        let has_script =
            block.has_script || multi::is_scripting(self.command) || time_key.is_some();
        let mut scripts =
            has_script.then(|| Box::new(Scripts::new(self.setting_of(&block), time_key)));
        // Only a script that runs here shows which keys it reads.
        scripts.iter_mut().for_each(|it| it.run_here |= self.modes.tracks_next());
        let read_modify_write = ReadModifyWrite::new(block, scripts, !listing::may_list(self));
        self.call(Call::Moment, Awaited::ReadModifyWrite(Box::new(read_modify_write)))
    }

    fn setting_of(&mut self, block: &Block) -> Setting {
        let (policy, id) =
            (self.access.policy().clone(), block.idempotency_key(&[]).map(|it| it.id));
        Setting {
            user: self.access.restricted_user(),
            slots: self.slots.clone(),
            writes: if policy.require_ids && id.is_none() {
                Writes::NeedId
            } else {
                Writes::Allowed
            },
            is_pinned: self.pin.is_some(),
            is_txn: block.txn.is_some(),
            denials: self.replies.audit.script_denials(),
            policy,
            id,
        }
    }

    /// Whether [`Client::authorize`] is sure to leave this request as it is.
    #[inline(always)]
    pub fn needs_no_authorizing(&self, request: &Request) -> bool {
        let is_allowed = match request {
            Request::Read(_) => self.access.may_use_all_keys(true),
            Request::Write { steps, idempotency_key } => {
                !steps.has(Traits::SCRIPT)
                    && self.access.may_use_all_keys(idempotency_key.is_some())
            }
            _ => false,
        };
        is_allowed && self.pin.is_none() && self.awaited.is_none()
    }

    /// Makes the lifetimes of a request that is about to be made count from now, and not from `origin`.
    #[inline]
    pub fn postpone(&mut self, request: &mut Request, origin: Option<UnixMillis>) {
        match (origin, self.time) {
            (Some(origin), Some(time)) => lifetimes::postpone(request, time - origin),
            (origin, _) => self.lacks_time = origin.is_some(),
        }
    }

    /// The call as this connection's user and snapshot allow it, if they do. A script may have waited
    /// since it was compiled, so it is given the rights that the user has now.
    pub fn authorize(&mut self, mut call: Call) -> Result<Call> {
        self.access.permit(&call)?;
        if let Call::Request(request) = &mut call {
            self.access.lend_rights(request);
        }
        if let Some(Awaited::ReadModifyWrite(read_modify_write)) = &mut self.awaited {
            read_modify_write.renew_rights(&self.access);
        }
        match (self.pin, call) {
            (Some(pin), Call::Request(request)) => confine(request, pin).map(Call::Request),
            (_, call) => Ok(call),
        }
    }

    /// Refuses a write inside a snapshot before it reads. One that found nothing to do there would
    /// make no request for [`Client::authorize`] to refuse.
    pub fn require_no_snapshot(&self) -> Result {
        if self.pin.is_some() { Err(ONLY_READS.into()) } else { Ok(()) }
    }

    pub fn ok(&mut self) -> Result {
        self.replies.ok();
        Ok(())
    }

    pub fn exec(&mut self, exec: Exec) -> Result {
        match exec {
            Exec::Ask(request, reply_formats) => {
                self.request(request, Awaited::Exec(reply_formats))
            }
            Exec::Trivial(reply_formats) => {
                let outcome =
                    Outcome::Committed { outputs: Outputs::new(), memo: Default::default() };
                outcome::reply_to_exec(&reply_formats, &outcome, &mut self.replies)
            }
            Exec::WatchFailed => {
                self.replies.nil_array();
                Ok(())
            }
        }
    }
}

/// What a request becomes inside a snapshot. Only what is known to be a read gets through.
fn confine(request: Request, pin: Pin) -> Result<Request> {
    match request {
        Request::Read(steps) => Ok(Request::ReadPinned(pin, steps)),
        Request::KeyScan(scope) | Request::KeyScanAhead(scope, _) => {
            Ok(Request::KeyScanPinned(pin, scope))
        }
        Request::Control { control: ControlRequest::Retain(None), .. } => Ok(request),
        Request::ScriptTime { .. } | Request::PubSub(_) => Ok(request),
        Request::Publishing(ops, request) => {
            Ok(Request::Publishing(ops, Box::new(confine(*request, pin)?)))
        }
        _ if is_for_library(&request) => Ok(request),
        // A block that has read first only asks that its keys be unchanged, and in a snapshot they are.
        Request::Write { steps, idempotency_key: None }
            if steps.iter().any(|step| matches!(step.rare_op(), Some(Op::Unchanged { .. })))
                && !steps.iter().any(|step| step.writes() || step.is_condition()) =>
        {
            Ok(Request::ReadPinned(pin, steps))
        }
        _ => Err(ONLY_READS.into()),
    }
}

/// The client's number for a command. A short one is sent back as it was spelt, and is never worked out.
#[derive(Clone, Copy)]
pub enum Number {
    Digits { word: u64, count: u8 },
    Any(i64),
}

/// How what the node has found becomes a reply.
pub enum ClientsReply {
    Lines,
    Count,
    /// `OK` if any was found.
    Status,
}

/// How the outputs of all nodes become replies.
pub enum PubSubReply {
    /// One for each of so many `PUBLISH`es.
    Receivers(usize),
    Subscribers(Vec<Topic>),
    Names,
    NameCount,
}
