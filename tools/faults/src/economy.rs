//! The keys and commands of a small economy, made so that any wrong answer leaves evidence.
//!
//! An account is a hash of a *stamp* (the last transfer's number), a *turn* (how many there have
//! been) and *coins*. Coins start at zero and move only within a guild, so each guild sums to zero.
//! Every write also adds one to *marks* of its own, which show afterwards how often it was applied.

use redis::{Cmd, Pipeline, cmd};
use tallyport_model::Slot;

use crate::history::{Action, Form, Op, Transfer, Verb};

/// Keys fall in this many equal ranges of slots, and a guild has an account in each. In a cluster
/// of as many shards, a lane is a shard.
pub const LANES: u32 = 16;
/// How far a guarded transfer may overdraw an account.
pub const CREDIT: i64 = 100;
/// How many there are of each item.
pub const STOCK: i64 = 150;
/// The values that a transfer returns for each account: its old stamp, turn, coins and mark.
pub const TRANSFER_VALUES: usize = 4;
/// The values that a look returns for each account: stamp, turn and coins.
pub const LOOK_VALUES: usize = 3;

pub fn account(guild: u32, lane: u32) -> u32 {
    guild * LANES + lane
}

pub fn guild(guild: u32) -> Vec<u32> {
    (0..LANES).map(|lane| account(guild, lane)).collect()
}

pub struct Economy {
    /// Keeps this recording's keys apart from any other's.
    run: u64,
    tags: Vec<String>,
}

impl Economy {
    pub fn new(run: u64) -> Economy {
        let is_in =
            |tag: &String, lane| u32::from(Slot::of(tag.as_bytes()).shard(LANES as u16).0) == lane;
        let tag = |lane| (0u32..).map(|n| n.to_string()).find(|tag| is_in(tag, lane));
        Economy { run, tags: (0..LANES).filter_map(tag).collect() }
    }

    pub fn key(&self, kind: &str, lane: u32, number: impl Into<i64>) -> String {
        format!("{{{}}}{:x}:{kind}:{}", self.tags[(lane % LANES) as usize], self.run, number.into())
    }

    fn account(&self, account: u32) -> String {
        self.key("account", account, account)
    }

    /// An item's two counters, which are on different shards.
    fn counters(&self, item: u32) -> [String; 2] {
        [self.key("sold", item, item), self.key("paid", item + LANES / 2, item)]
    }

    /// A third of IDs live on a shard that the transaction may not otherwise touch.
    fn id(&self, op: &Op) -> String {
        let home = match &op.action {
            Action::Transfer(Transfer { amount, .. }) if amount % 3 == 0 => op.number as u32,
            Action::Transfer(transfer) => transfer.accounts[0],
            Action::Purchase { buyer, .. } => *buyer,
            Action::Look(_) | Action::Count { .. } => unreachable!("a read has no ID"),
        };
        self.key("id", home, op.number)
    }

    pub fn marks(&self, op: &Op) -> Vec<String> {
        let lanes = match &op.action {
            Action::Transfer(transfer) => transfer.accounts.clone(),
            Action::Purchase { buyer, .. } => vec![*buyer],
            Action::Look(_) | Action::Count { .. } => Vec::new(),
        };
        lanes.into_iter().map(|lane| self.key("mark", lane, op.number)).collect()
    }

    /// The commands of one try. The last one's reply is the answer.
    pub fn commands(&self, op: &Op, verb: Verb) -> Pipeline {
        match verb {
            Verb::Send | Verb::Abandon => self.request(op),
            Verb::Outcome => alone(cmd("OUTCOME").arg(self.id(op))),
            Verb::Peek => alone(cmd("PEEK").arg(self.id(op))),
        }
    }

    /// Watches the accounts, and then reads their stamps.
    pub fn watch(&self, accounts: &[u32]) -> Pipeline {
        let keys: Vec<_> = accounts.iter().map(|&it| self.account(it)).collect();
        let mut commands = alone(cmd("WATCH").arg(&keys));
        keys.iter().for_each(|key| _ = commands.hget(key, "stamp"));
        commands
    }

    /// The commands that ask for the action. The last one's reply is the answer.
    pub fn request(&self, op: &Op) -> Pipeline {
        match &op.action {
            Action::Transfer(transfer) if transfer.form == Form::Txn => self.txn(op, transfer),
            Action::Transfer(transfer) => self.block(op, transfer),
            Action::Purchase { item, numbered, .. } => {
                let [sold, paid] = self.counters(*item);
                let mut txn = cmd("TXN");
                txn.arg(self.id(op)).arg(("IF", &sold, "LT", STOCK)).arg(("ADD", &sold, 1));
                txn.arg(("ADD", paid, 1)).arg(("ADD", &self.marks(op)[0], 1));
                alone(txn.arg(numbered.then_some(("GET", &sold))))
            }
            Action::Count { item } => alone(cmd("MGET").arg(&self.counters(*item))),
            Action::Look(accounts) => {
                let mut block = alone(&cmd("MULTI"));
                for &account in accounts {
                    block.cmd("HMGET").arg((self.account(account), "stamp", "turn", "coins"));
                }
                block.cmd("EXEC");
                block
            }
        }
    }

    fn txn(&self, op: &Op, transfer: &Transfer) -> Pipeline {
        let (mut txn, payer) = (cmd("TXN"), self.account(transfer.accounts[0]));
        txn.arg(self.id(op)).arg(("HIF", payer, "coins", "GE", -CREDIT - transfer.change(0)));
        for (place, mark) in self.marks(op).iter().enumerate() {
            let key = &self.account(transfer.accounts[place]);
            txn.arg(("HGET", key, "stamp", "HSET", key, "stamp", op.number));
            txn.arg(("HADD", key, "turn", 1, "HGET", key, "turn"));
            txn.arg(("HADD", key, "coins", transfer.change(place), "HGET", key, "coins"));
            txn.arg(("ADD", mark, 1, "GET", mark));
        }
        alone(txn.arg(transfer.witness.map(|it| ("HGET", self.account(it), "stamp"))))
    }

    fn block(&self, op: &Op, transfer: &Transfer) -> Pipeline {
        let mut block = alone(&cmd("MULTI"));
        if op.action.has_id() {
            block.cmd("TXID").arg(self.id(op));
        }
        for (place, mark) in self.marks(op).iter().enumerate() {
            let key = &self.account(transfer.accounts[place]);
            block.hget(key, "stamp").cmd("HMSET").arg((key, "stamp", op.number));
            block.hincr(key, "turn", 1).hincr(key, "coins", transfer.change(place)).incr(mark, 1);
        }
        // A watched witness is protected by its watch alone.
        if let (Some(witness), Form::Block { .. }) = (transfer.witness, &transfer.form) {
            block.hget(self.account(witness), "stamp");
        }
        block.cmd("EXEC");
        block
    }
}

pub fn alone(command: &Cmd) -> Pipeline {
    let mut commands = redis::pipe();
    commands.add_command(command.clone());
    commands
}
