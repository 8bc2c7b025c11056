//! The command line. Every verb takes every option, so that one line can load, run and check.

use std::{fmt, num::NonZeroUsize, path::PathBuf, str::FromStr};

use crate::economy::market::MARKETS;
use clap::{Subcommand, ValueEnum, builder::ArgPredicate::IsPresent, value_parser};
use serde::{Deserialize, Serialize};
use tallyport_client::CredentialOptions;

use crate::economy::mix::shape::MixOptions;

/// Load, run and check the benchmark workloads
#[derive(clap::Args, Debug)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) verb: Verb,
}

#[derive(Subcommand, Debug)]
pub enum Verb {
    /// Create a workload's players. Safe to repeat: it finishes what was left undone
    Load(Options),
    /// Offer traffic, check the answers, and report rates and latency
    Run(Options),
    /// Find every coin, item and acknowledged ID. Nothing may be running the workload meanwhile
    Check(Options),
    /// Count a small economy's coins in one snapshot, which is exact even under load
    Coins(Options),
    /// Combine the --json results of generators that shared a run
    Merge {
        #[arg(required = true)]
        results: Vec<PathBuf>,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
        /// First print a line for every so many seconds
        #[arg(long, value_name = "SECONDS", conflicts_with = "json")]
        timeline: Option<NonZeroUsize>,
    },
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Name {
    /// Trades, listings and payouts, with five reads for each (open loop)
    Peak,
    /// Everyone buys from 200 stock counters at once (open loop)
    Drop,
    /// Trades that rewrite two 2 KB inventories, with five reads for each (closed loop)
    Swap,
    /// Hot keys, races and bursts drawn from the seed, beside bystanders on cold keys (open loop)
    Mix,
    /// Browsing, listing, buying the cheapest and bidding on 200 markets, by scripts (closed loop)
    Market,
}

#[derive(clap::Args, Debug)]
#[command(args_override_self = true)]
pub struct Options {
    pub workload: Name,
    /// Client addresses of the nodes to use, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', default_value = "127.0.0.1:6379")]
    #[arg(env = "TALLYPORT_HOST")]
    pub host: Vec<String>,
    #[command(flatten)]
    pub credentials: CredentialOptions,
    /// Decides the data that is loaded, or the traffic that is offered [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    /// Where acknowledged IDs are recorded [default: tallyport-workload in the temporary directory]
    #[arg(long, value_name = "DIR")]
    pub record: Option<PathBuf>,

    /// [default: 100000 for peak, 20000 for mix and market, 200000 for the others; after the load, what was loaded]
    #[arg(long, help_heading = "Data", value_parser = value_parser!(u32).range(8..=100_000_000))]
    pub players: Option<u32>,
    /// peak: further keys of 2 KB for each player
    #[arg(long, help_heading = "Data", default_value_t = 1, value_parser = value_parser!(u32).range(..=900))]
    pub filler: u32,
    /// peak: items in each player's inventory
    #[arg(long, help_heading = "Data", default_value_t = 40, value_parser = value_parser!(u32).range(1..=100_000))]
    pub items: u32,
    /// drop: units of each product. Load few to see them run out [default: 1000000000]
    #[arg(long, help_heading = "Data")]
    pub stock: Option<u32>,

    /// Transactions that this generator offers each second, in an open loop
    #[arg(long, help_heading = "Traffic", default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Seconds to measure [default: 60, or until 10 s after the surge]
    #[arg(long, help_heading = "Traffic", value_parser = seconds)]
    duration: Option<u32>,
    /// Ignore --rate: each of --connections workers sends its next request when its last one ends
    #[arg(long, help_heading = "Traffic", conflicts_with = "surge")]
    pub closed_loop: bool,
    /// Seconds of traffic before measuring starts
    #[arg(long, help_heading = "Traffic", default_value = "0", value_parser = seconds)]
    pub warmup: u32,
    /// Seconds after which a request is no longer resent [with --surge: 3]
    #[arg(long, help_heading = "Traffic", default_value = "10", value_parser = seconds)]
    #[arg(default_value_if("surge", IsPresent, "3"))]
    pub give_up: u32,
    /// peak: nothing but trades, and no reads
    #[arg(long, help_heading = "Traffic")]
    pub trades_only: bool,
    /// peak: each sale also writes a price index, a leaderboard and a list of events
    #[arg(long, help_heading = "Traffic")]
    pub indexed: bool,
    /// peak: draw half of the players from those whose keys are in the first so many slots
    #[arg(long, help_heading = "Traffic", value_name = "SLOTS", value_parser = value_parser!(u16).range(1..=16384))]
    pub crowd: Option<u16>,
    /// drop, market: choose products or markets evenly, not by Zipf 1.0
    #[arg(long, help_heading = "Traffic")]
    pub even: bool,
    /// market: trade on only this many markets
    #[arg(long, help_heading = "Traffic", value_name = "N", default_value_t = MARKETS, value_parser = value_parser!(u32).range(1..=i64::from(MARKETS)))]
    pub markets: u32,
    /// market: pay in by one transaction and buy by a second, which stays on one shard. The two count as one
    #[arg(long, help_heading = "Traffic")]
    pub prepaid: bool,
    /// market: make each purchase one script over the market and the buyer's wallet, as for Redis
    #[arg(long, conflicts_with = "prepaid", help_heading = "Traffic")]
    pub one_script: bool,
    /// drop: read back a serial number
    #[arg(long, help_heading = "Traffic")]
    pub numbered: bool,
    /// drop: every purchase also pays one shared account
    #[arg(long, help_heading = "Traffic")]
    pub fee: bool,
    /// drop: buy two products at once, or this many
    #[arg(long, help_heading = "Traffic", value_name = "N", num_args = 0..=1, default_missing_value = "2", value_parser = value_parser!(u8).range(1..=8))]
    pub bundle: Option<u8>,

    /// Offer another rate for a part of the run, such as 100000@10s+60s, and report how it was borne
    #[arg(long, help_heading = "Overload", value_name = "RATE@START+LENGTH")]
    pub surge: Option<Surge>,
    /// Send a request again, under the same ID, after this much silence. With --async, this also
    /// lifts the generator's limit on requests in flight [with --surge: 1000]
    #[arg(long, help_heading = "Overload", value_name = "MS", value_parser = value_parser!(u64).range(1..))]
    #[arg(default_value_if("surge", IsPresent, "1000"))]
    pub resend_after: Option<u64>,
    /// Drop a request once it has been answered OVERLOADED this many times [with --surge: 1]
    #[arg(long, help_heading = "Overload", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(default_value_if("surge", IsPresent, "1"))]
    pub refusals: Option<u32>,
    /// Drop a request that is answered OVERLOADED if resending it would take the resends past this
    /// percentage of the requests that are served
    #[arg(long, help_heading = "Overload", value_name = "PERCENT", value_parser = value_parser!(u32).range(..=1000))]
    pub retry_budget: Option<u32>,
    /// Drop a request unsent if no connection can take it for this long [with --surge: 100]
    #[arg(long, help_heading = "Overload", value_name = "MS")]
    #[arg(default_value_if("surge", IsPresent, "100"))]
    pub pool_timeout: Option<u64>,
    /// One request in this many is never dropped, but resent until it is served [with --surge: 1000]
    #[arg(long, help_heading = "Overload", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(default_value_if("surge", IsPresent, "1000"))]
    pub persistent: Option<u32>,

    #[command(flatten)]
    pub mix: MixOptions,

    /// Connections for transactions, one at a time on each; also swap's workers [default: 512; swap: 128]
    #[arg(long, help_heading = "Connections", value_parser = value_parser!(u32).range(1..))]
    pub connections: Option<u32>,
    /// The most reads sent together on one connection; 1 turns pipelining off
    #[arg(long, help_heading = "Connections", default_value_t = 64, value_parser = value_parser!(u32).range(1..))]
    pub pipeline: u32,
    /// Connections for reads [default: 16 x connections / pipeline, up to --connections]
    #[arg(long, help_heading = "Connections", value_parser = value_parser!(u32).range(1..))]
    pub read_connections: Option<u32>,
    /// Instead, give each thread one connection to each node, and send it everything with ASYNC
    #[arg(long = "async", help_heading = "Connections")]
    pub overlap: bool,
    /// Like --async, but send ordinary commands, whose replies come in order. This is how a client
    /// such as node-redis shares one connection among all its callers
    #[arg(long, help_heading = "Connections", conflicts_with_all = ["overlap", "resend_after"])]
    pub multiplex: bool,
    /// With --multiplex: send CLIENT UNORDERED ON first, so that requests for one key overlap too
    #[arg(long, help_heading = "Connections", requires = "multiplex")]
    pub unordered: bool,
    /// With --async or --multiplex: connections from each thread to each node
    #[arg(long, help_heading = "Connections", value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub async_connections: u32,
    /// With --async or --multiplex: how long requests gather before they are sent together
    #[arg(long, help_heading = "Connections", value_name = "MICROSECONDS", default_value_t = 500)]
    pub gather: u64,
    /// Use random IDs without a hash tag, so that a receipt may involve one more shard
    #[arg(long, help_heading = "Connections")]
    pub plain_ids: bool,
    /// Send each request to the leader of its ID or first key, as a Redis Cluster client does. --host
    /// then names any node's cluster-mode port, from which the other nodes are learnt
    #[arg(long, help_heading = "Connections")]
    pub routed: bool,
    /// With --routed: keep to the leaders of this many slots, whatever a request's keys are, and
    /// resend to the next of them. Generators that share a run spread their slots evenly
    #[arg(long, help_heading = "Connections", value_name = "N", requires = "routed", value_parser = value_parser!(u16).range(1..=16384))]
    pub homes: Option<u16>,
    /// With --routed, and --async or --multiplex: the threads share their connections, so that each
    /// packet carries more. It is for a cluster with several times as many nodes as there are threads
    #[arg(long, help_heading = "Connections", requires = "routed")]
    pub shared_connections: bool,
    /// With --multiplex: give reads connections of their own, so that none waits behind a trade
    #[arg(long, help_heading = "Connections", requires = "multiplex")]
    pub separate_reads: bool,
    /// Threads that generate load [default: as the rate needs, up to the cores available]
    #[arg(long, help_heading = "Connections", value_parser = value_parser!(u32).range(1..))]
    pub threads: Option<u32>,

    /// Which generator this is, counted from 0, when several share a load, a run or a check
    #[arg(long, help_heading = "Measuring", value_name = "I/N", default_value = "0/1")]
    pub share: Share,
    /// A new name that all who share a run or a check give. A run then starts when all are ready,
    /// and share 0 of a check audits the economy when all have asked about their IDs
    #[arg(long, help_heading = "Measuring", value_name = "NAME", conflicts_with = "start_at")]
    pub rendezvous: Option<String>,
    /// The Unix time at which to start. A generator that is late shortens its warm-up
    #[arg(long, help_heading = "Measuring", value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Time the bare round trip during the run. Allow a transaction 3 times its p99 and a read
    /// 2 times, if that is more than the budget
    #[arg(long, help_heading = "Measuring")]
    pub across_machines: bool,
    /// The budget for transactions' p99 [with --across-machines: 50]
    #[arg(long, help_heading = "Measuring", value_name = "MS", default_value_t = 25.0)]
    #[arg(default_value_if("across_machines", "true", "50"))]
    pub budget: f64,
    /// The budget for reads' p99 [with --across-machines: 25]
    #[arg(long, help_heading = "Measuring", value_name = "MS", default_value_t = 5.0)]
    #[arg(default_value_if("across_machines", "true", "25"))]
    pub read_budget: f64,
    /// check: ask about one acknowledged ID in this many, chosen at random, and say so
    #[arg(long, help_heading = "Measuring", value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub sample: u32,
    /// check peak: look only for the listings that the recorded runs tried to make, and say so. It
    /// saves reading one key for each item, and needs the whole record of every run
    #[arg(long, help_heading = "Measuring", requires = "rendezvous")]
    pub recorded_listings: bool,
    /// Server processes on this machine whose CPU, memory and disk writes to report (Linux)
    #[arg(long, help_heading = "Measuring", value_name = "PID", value_delimiter = ',')]
    pub server_pids: Vec<u32>,
}

fn seconds(text: &str) -> Result<u32, std::num::ParseIntError> {
    text.strip_suffix('s').unwrap_or(text).parse()
}

impl Options {
    /// The seed, which [`run`](crate::run) draws if none was given.
    pub fn seed(&self) -> u64 {
        self.seed.expect("a seed is drawn first of all")
    }

    /// The seconds to measure.
    pub fn duration(&self) -> u32 {
        self.duration.or(self.surge.map(|surge| surge.end() + 10)).unwrap_or(60)
    }
}

/// A part of a run that has a rate of its own. Its seconds are counted from the end of the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surge {
    pub rate: u32,
    pub start: u32,
    pub length: u32,
}

impl Surge {
    pub fn end(self) -> u32 {
        self.start + self.length
    }
}

impl FromStr for Surge {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Surge, Self::Err> {
        let parse = || {
            let (rate, times) = text.split_once('@')?;
            let (start, length) = times.split_once('+')?;
            let (start, length) = (seconds(start).ok()?, seconds(length).ok()?);
            Some(Surge { rate: rate.parse().ok()?, start, length })
        };
        parse()
            .filter(|surge| surge.rate > 0 && surge.length > 0)
            .filter(|surge| surge.start.max(surge.length) < 1 << 30)
            .ok_or("expected RATE@START+LENGTH, such as 100000@10s+60s")
    }
}

/// One generator's part of the work: the numbers that leave `index` when divided by `of`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: u32,
    pub of: u32,
}

impl Share {
    pub const WHOLE: Share = Share { index: 0, of: 1 };

    pub fn has(self, number: u32) -> bool {
        number % self.of == self.index
    }

    /// Its numbers among those below `count`.
    pub fn of_all(self, count: u32) -> impl Iterator<Item = u32> + Send {
        (self.index..count).step_by(self.of as usize)
    }

    pub fn is_apart_from(self, other: Share) -> bool {
        self.of == other.of && self.index != other.index
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, Self::Err> {
        text.split_once('/')
            .and_then(|(index, of)| {
                Some(Share { index: index.parse().ok()?, of: of.parse().ok()? })
            })
            .filter(|share| share.index < share.of)
            .ok_or("expected I/N with I below N, such as 0/4")
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.of)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no name is skipped").get_name())
    }
}
