//! What clients that speak Redis send: lone commands, blocks and `TXN`s, alone or in pipelines.

use tallyport_model::Blob;

use super::Workload;
use crate::{
    features::Features,
    rng::SeededRng,
    statement::{Command, Statement},
};

/// How many statements with IDs are remembered, to be sent again or asked after.
const RECENT_IDS: usize = 16;

type MakeCommand = fn(&mut Workload) -> Command;

/// What one seed's Redis clients are like. A batch grows wide only while its commands are plain and
/// succeed, so some seeds must send nothing else.
pub struct Style {
    commands: Vec<MakeCommand>,
    id_share: f64,
    block_share: f64,
    /// Of a pipeline's parts, how many are runs of one command on one hash.
    run_share: f64,
    /// Whether connections are switched to `CLIENT UNORDERED` and back.
    toggles_order: bool,
}

/// The set of `a`, `1` and `bb`, as Redis dumps it.
const DUMPED_SET: &[u8] = b"\x02\x03\x02bb\x01a\xc0\x01\x09\0\x77\x7c\xab\x5e\xbf\xe7\x9d\x8b";

impl Style {
    pub fn draw(rng: &mut SeededRng, features: Features) -> Style {
        let optional: [(bool, MakeCommand); 4] = [
            (features.hot_counters, Workload::command_on_counter),
            (features.large_requests, Workload::large_command),
            (features.expiry, Workload::command_on_expiry),
            (features.keyspace, Workload::command_on_keyspace),
        ];
        let mut commands =
            rng.mix::<MakeCommand>(&[Workload::plain_command, Workload::any_command_across_keys]);
        for (_, command) in optional.into_iter().filter(|(is_on, _)| *is_on) {
            commands.resize(commands.len() + rng.pick(&[1, 4]), command);
        }
        if features.hot_counters && rng.chance(0.4) {
            commands = vec![Workload::command_on_counter];
        }
        if features.scripts {
            commands.resize(commands.len() + rng.pick(&[1, 6]), Workload::script);
        }
        Style {
            commands,
            id_share: rng.pick(&[0.0, 0.0, 0.3, 0.9]),
            block_share: rng.pick(&[0.0, 0.15, 0.5]),
            run_share: rng.pick(&[0.0, 0.3, 0.8]),
            toggles_order: rng.chance(0.25),
        }
    }
}

impl Workload {
    /// What the next client sends without waiting for a reply, if it is one that speaks Redis.
    pub fn statements(&mut self) -> Option<Vec<Statement>> {
        if !self.rng.chance(self.command_share) {
            return None;
        }
        if !self.features.pipelines {
            return Some(vec![self.statement()]);
        }
        let (length, mut statements) = (self.rng.pick(&[1, 2, 4, 8, 20]), Vec::new());
        if self.style.toggles_order && self.rng.chance(0.1) {
            statements.push(Statement::Unordered(self.rng.chance(0.7)));
        }
        while statements.len() < length {
            match self.rng.chance(self.style.run_share) {
                true => statements.extend(self.run_on_one_hash().into_iter().map(Statement::Lone)),
                false => statements.push(self.statement()),
            }
        }
        Some(statements)
    }

    fn statement(&mut self) -> Statement {
        if !self.rng.chance(self.style.id_share) {
            return match self.rng.chance(self.style.block_share) {
                true => self.block(None),
                false => Statement::Lone(self.command()),
            };
        }
        if !self.recent.is_empty() && self.rng.chance(0.15) {
            let earlier = self.rng.pick(&self.recent);
            let id = earlier.id().expect("only those with IDs are remembered").clone();
            return self.rng.pick(&[earlier, Statement::Outcome(id.clone()), Statement::Peek(id)]);
        }
        self.serial += 1;
        let id = Blob::from(format!("{{{}}}sale-{}", self.player(), self.serial).as_str());
        let statement = match self.rng.chance(0.25) {
            true => self.block(Some(id)),
            false => Statement::Txn { id, clauses: self.clauses() },
        };
        if self.recent.len() == RECENT_IDS {
            self.recent.remove(0);
        }
        self.recent.push(statement.clone());
        statement
    }

    fn block(&mut self, id: Option<Blob>) -> Statement {
        // A command that reads before it writes must see the block's earlier writes to its keys.
        let (keys, is_entangled) = (self.three_keys(), self.rng.chance(0.4));
        let next = |_| match is_entangled {
            true => self.command_across_keys(keys.clone()),
            false => self.command(),
        };
        let mut commands: Vec<_> = [(); 4].map(next).into();
        commands.truncate(self.rng.pick(&[1, 2, 2, 4]));
        if self.features.large_requests && self.rng.chance(0.3) {
            // Junk is seldom a number.
            commands.push(Command::new("INCR", [self.owned("junk")]));
        }
        let watches = self.features.guards && self.rng.chance(0.2);
        Statement::Block { id, watched: Vec::from_iter(watches.then(|| self.any_key())), commands }
    }

    fn command(&mut self) -> Command {
        self.rng.pick(&self.style.commands)(self)
    }

    fn any_command_across_keys(&mut self) -> Command {
        let keys = self.three_keys();
        self.command_across_keys(keys)
    }

    fn plain_command(&mut self) -> Command {
        let (key, other, value) = (self.any_key(), self.any_key(), self.fresh_value());
        let amount = Blob::from(self.rng.between(-2, 5));
        let (name, arguments) = match (self.field_for(&key), self.rng.below(8)) {
            (_, 0) => ("MGET", vec![key, other]),
            (_, 1) => (self.rng.pick(&["EXISTS", "DEL"]), vec![key, other]),
            (None, 2 | 3) => ("GET", vec![key]),
            (None, 4) => ("SET", vec![key, value]),
            (None, 5) => ("MSET", vec![key, value.clone(), self.owned("flag"), value]),
            (None, _) => ("INCRBY", vec![key, amount]),
            (Some(field), 2) => ("HGET", vec![key, field]),
            (Some(_), 3) => (self.rng.pick(&["HGETALL", "HLEN"]), vec![key]),
            (Some(field), 4) => ("HSET", vec![key, field, value]),
            (Some(field), 5) => ("HDEL", vec![key, field]),
            (Some(field), _) => ("HINCRBY", vec![key, field, amount]),
        };
        Command::new(name, arguments)
    }

    /// A client takes a serial number, or looks at the last one.
    fn command_on_counter(&mut self) -> Command {
        match (self.counter(), self.rng.chance(0.75)) {
            ((key, None), true) => Command::new("INCR", [key]),
            ((key, None), false) => Command::new("GET", [key]),
            ((key, Some(field)), true) => Command::new("HINCRBY", [key, field, 1.into()]),
            ((key, Some(field)), false) => Command::new("HGET", [key, field]),
        }
    }

    fn command_on_expiry(&mut self) -> Command {
        let is_hot = self.features.hot_counters && self.rng.chance(0.4);
        let key = if is_hot { self.counter().0 } else { self.fleeting_key() };
        let lifetime = Blob::from(self.rng.pick(&[5, 100, 1500, 100_000_000]));
        match self.rng.below(4) {
            0 => Command::new("PERSIST", [key]),
            1 => {
                Command::new("SET", [self.owned("flag"), self.fresh_value(), "PX".into(), lifetime])
            }
            _ => Command::new("PEXPIRE", [key, lifetime]),
        }
    }

    /// A flush is rare, since it leaves the players nothing to trade.
    fn command_on_keyspace(&mut self) -> Command {
        match self.rng.below(12) {
            0 => Command::new("FLUSHALL", []),
            1..=3 => Command::new("KEYS", ["*".into()]),
            4 => Command::new("SCAN", ["0".into(), "COUNT".into(), "10000".into()]),
            5..=8 => Command::new("DBSIZE", []),
            _ => Command::new("RENAME", [self.owned("flag"), self.owned("flag")]),
        }
    }

    /// Many keys, often of one shard, or many fields or members of one key.
    fn large_command(&mut self) -> Command {
        let name = self.rng.pick(&["MSET", "MSETNX", "MSETNX", "MGET", "DEL", "HSET", "HMGET"]);
        let name = self.rng.pick(&[name, name, name, "HDEL", "SADD"]);
        let (count, owner, is_spread) =
            (self.rng.pick(&[5, 5, 14]), self.player(), self.rng.chance(0.3));
        let mut arguments = match name {
            "HSET" | "HMGET" | "HDEL" => vec![self.key("bag", owner)],
            "SADD" => vec![self.key("guild", owner)],
            _ => Vec::new(),
        };
        let names_keys = arguments.is_empty();
        for _ in 0..count {
            let (name_of_part, owner) = (
                format!("part{}", self.rng.below(16)),
                if is_spread { self.player() } else { owner },
            );
            arguments.push(match names_keys {
                true => self.key(&name_of_part, owner),
                false => name_of_part.as_str().into(),
            });
            arguments.extend(name.contains("SET").then(|| self.fresh_value()));
        }
        Command::new(name, arguments)
    }

    /// The same command for several fields in a row, as a client that loops over a hash sends.
    fn run_on_one_hash(&mut self) -> Vec<Command> {
        let key = if self.features.hot_counters { self.serials() } else { self.owned("bag") };
        let (count, kind) = (self.rng.pick(&[3, 5]), self.rng.below(8));
        let next = |_| match (key.clone(), self.member()) {
            (key, field) if kind == 0 && !self.features.hot_counters => {
                Command::new("HSET", [key, field, self.fresh_value()])
            }
            (key, field) if kind <= 2 => Command::new("HGET", [key, field]),
            (key, field) => Command::new("HINCRBY", [key, field, 1.into()]),
        };
        (0..count).map(next).collect()
    }

    fn clauses(&mut self) -> Vec<Command> {
        let mut clauses = Vec::new();
        for _ in 0..self.rng.pick(&[1, 2, 4]) {
            let is_hot = self.features.hot_counters && self.rng.chance(0.7);
            let (key, field) = if is_hot { self.counter() } else { self.any_place() };
            let clause = |names: [&'static str; 2], rest: &[Blob]| {
                let place = [key.clone()].into_iter().chain(field.clone());
                Command::new(names[usize::from(field.is_some())], place.chain(rest.to_vec()))
            };
            if self.features.guards && self.rng.chance(0.3) {
                clauses.push(clause(["IF", "HIF"], &self.test()));
            }
            clauses.push(match self.rng.below(if is_hot { 20 } else { 4 }) {
                0 => clause(["SET", "HSET"], &[self.fresh_value()]),
                1 if !is_hot => clause(["DEL", "HDEL"], &[]),
                _ => clause(["ADD", "HADD"], &[self.rng.between(-2, 5).into()]),
            });
            if (self.features.delegation || !is_hot) && self.rng.chance(0.3) {
                clauses.push(clause(["GET", "HGET"], &[]));
            }
        }
        if self.features.scripts && self.rng.chance(0.4) {
            let place = self.rng.below(clauses.len() + 1);
            clauses.insert(place, self.call_of_script(true));
        }
        clauses
    }

    fn test(&mut self) -> Vec<Blob> {
        match self.rng.below(8) {
            0 => vec![self.rng.pick(&["EXISTS", "EXISTS", "ABSENT"]).into()],
            1 => vec!["NE".into(), self.rng.between(0, 3).into()],
            2 | 3 => vec!["LT".into(), self.rng.pick(&[10, 1000]).into()],
            _ => vec!["GE".into(), self.rng.between(-3, 3).into()],
        }
    }

    pub(super) fn any_place(&mut self) -> (Blob, Option<Blob>) {
        let key = self.any_key();
        let field = self.field_for(&key);
        (key, field)
    }

    fn three_keys(&mut self) -> [Blob; 3] {
        let is_large = self.rng.chance(self.large_share / 4.0);
        [(); 3].map(|()| match self.rng.below(2) {
            _ if is_large => self.large_key(),
            0 => self.owned("guild"),
            _ => self.fleeting_key(),
        })
    }

    /// A command that must read before it can say what it writes, or a write that it depends on.
    fn command_across_keys(&mut self, mut keys: [Blob; 3]) -> Command {
        self.rng.shuffle(&mut keys);
        let ([a, b, c], member, value) = (keys, self.member(), self.fresh_value());
        let store = self.rng.pick(&["SUNIONSTORE", "SINTERSTORE", "SDIFFSTORE"]);
        let (name, arguments) = match self.rng.below(15) {
            0 | 1 => ("RENAME", vec![a, b]),
            2 => ("RENAMENX", vec![a, b]),
            3 if a != b => ("COPY", vec![a, b]),
            4 if a != b => ("COPY", vec![a, b, "REPLACE".into()]),
            3..=6 => ("SMOVE", vec![a, b, member]),
            7 => ("MSETNX", vec![a, value.clone(), b, value]),
            8 | 9 => (store, vec![a, b, c]),
            10 => ("DEL", vec![a]),
            11 => ("HSET", vec![a, member, value]),
            12 => ("SCARD", vec![a]),
            13 => ("SADD", vec![a, member]),
            _ => ("RESTORE", vec![a, "0".into(), DUMPED_SET.into(), "REPLACE".into()]),
        };
        Command { name, arguments }
    }
}
