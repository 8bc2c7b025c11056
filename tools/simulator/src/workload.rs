//! What the clients ask for: a small game economy, played carelessly.
//!
//! Each seed draws how many players there are, and so how hot the keys get, and a mix of transactions.
//! The transactions need keep no invariant of their own, because the checker replays them exactly.

mod commands;
mod counters;
mod extras;
pub mod feed;
mod large;
mod lists;
mod pins;
mod scripts;
mod sorted_sets;

use std::collections::BTreeSet;

use tallyport_model::{
    Blob,
    request::{Answer, IdempotencyKey, Request, Ties},
    step::{Op, ReadOp, Reason, Step, StepError, Test, UnixMillis},
};

use crate::{
    features::Features,
    history::Call,
    rng::SeededRng,
    setup::Setup,
    statement::Statement,
    steps::{add, answered, guard, set, step, take},
};

const ITEMS: [&str; 4] = ["sword", "shield", "potion", "gems"];

type MakeSteps = fn(&mut Workload) -> Vec<Step>;

const TRANSACTION_KINDS: [MakeSteps; 11] = [
    Workload::transfer,
    Workload::trade,
    Workload::purchase,
    Workload::purchase,
    Workload::restock,
    Workload::fill_to_cap,
    Workload::brink_of_overflow,
    Workload::wipe_or_equip,
    Workload::go_off_duty,
    Workload::flicker,
    Workload::anything,
];

pub struct Workload {
    rng: SeededRng,
    features: Features,
    players: usize,
    counters: usize,
    shops: usize,
    transaction_kinds: Vec<MakeSteps>,
    read_share: f64,
    id_share: f64,
    twin_share: f64,
    watch_share: f64,
    extra_share: f64,
    sorted_set_share: f64,
    /// Of the writes to sorted sets, how many are sales.
    sale_share: f64,
    operator_share: f64,
    command_share: f64,
    style: commands::Style,
    /// Of the changes to hot counters, how many are not adds, and how many are read back.
    overwrite_share: f64,
    read_back_share: f64,
    large_share: f64,
    longest_value: usize,
    /// Whether operators set a retention period.
    retires: bool,
    pub shards: u16,
    /// The true time, by which keys are given their lifetimes.
    pub wall: UnixMillis,
    serial: u64,
    keys: BTreeSet<Blob>,
    /// The last few statements that had IDs.
    recent: Vec<Statement>,
}

impl Workload {
    /// The slots of the keys that it has named.
    pub fn slots(&self) -> impl Iterator<Item = tallyport_model::Slot> {
        self.keys.iter().map(|key| tallyport_model::Slot::of(key))
    }

    pub fn new(mut rng: SeededRng, shards: u16, features: Features) -> Workload {
        let (is_large, mut transaction_kinds) =
            (features.large_values, rng.mix(&TRANSACTION_KINDS));
        if features.hot_counters {
            transaction_kinds.resize(transaction_kinds.len() * rng.pick(&[2, 5]), Workload::tally);
        }
        Workload {
            players: rng.pick(&[2, 3, 5, 12, 60]),
            shops: rng.pick(&[1, 2, 4]),
            counters: rng.pick(&[1, 2, 6]),
            transaction_kinds,
            read_share: rng.pick(&[0.1, 0.3, 0.6]),
            id_share: rng.pick(&[0.0, 0.5, 0.9]),
            twin_share: rng.pick(&[0.0, 0.1, 0.5]),
            watch_share: rng.pick(&[0.0, 0.1, 0.5]),
            extra_share: rng.pick(&[0.0, 0.0, 0.2, 0.7]),
            operator_share: rng.pick(if is_large {
                &[0.01, 0.04, 0.1]
            } else {
                &[0.0, 0.01, 0.04]
            }),
            command_share: rng.pick(if features.pipelines {
                &[0.05, 0.15, 0.4]
            } else {
                &[0.0, 0.05, 0.3]
            }),
            style: commands::Style::draw(&mut rng, features),
            overwrite_share: rng.pick(&[0.0, 0.03, 0.3, 0.9]),
            read_back_share: rng.pick(&[0.05, 0.5, 1.0]),
            large_share: if is_large { rng.pick(&[0.2, 0.6]) } else { 0.0 },
            longest_value: rng.pick(&large::LONGEST_VALUES),
            retires: rng.chance(0.4),
            sorted_set_share: rng.pick(&[0.0, 0.0, 0.0, 0.1, 0.6]),
            sale_share: rng.pick(&[0.0, 0.7, 0.97]),
            shards,
            wall: 0,
            serial: 0,
            keys: BTreeSet::new(),
            recent: Vec::new(),
            features,
            rng,
        }
    }

    /// Whether it has large values, hashes and sets.
    pub fn is_large(&self) -> bool {
        self.large_share > 0.0
    }

    /// Gives everyone something to trade.
    pub fn opening(&mut self) -> Vec<Request> {
        let mut steps = self.restock();
        for player in 0..self.players {
            steps.push(set(&self.key("wallet", player), None, 100.into()));
            steps.push(set(&self.key("bag", player), self.item(), self.fresh_value()));
        }
        let mut parts: Vec<_> = steps.chunks(Setup::FEW_WRITE_KEYS).map(<[Step]>::to_vec).collect();
        parts.extend(self.is_large().then(|| self.large_opening()));
        parts
            .into_iter()
            .map(|steps| Request::Write { steps: steps.into(), idempotency_key: None })
            .collect()
    }

    /// One request, and those that race it from other nodes under the same ID.
    pub fn next(&mut self) -> Vec<Request> {
        if self.rng.chance(self.operator_share) {
            return vec![self.operate()];
        }
        if self.features.history && self.rng.chance(0.03) {
            return vec![self.ask_about_history()];
        }
        if self.sorted_set_share > 0.0 && self.rng.chance(self.sorted_set_share) {
            return vec![self.use_sorted_sets()];
        }
        if self.rng.chance(self.extra_share) {
            return vec![self.extra()];
        }
        if self.rng.chance(self.read_share) {
            return vec![self.read()];
        }
        let mut requests = vec![if self.rng.chance(self.large_share) {
            self.large_write()
        } else {
            let steps = self.draw_steps();
            let request = self.write(steps);
            self.perhaps_as_batch(request)
        }];
        while let Request::Write { steps, idempotency_key: Some(idempotency_key) } =
            requests[0].clone()
            && self.rng.chance(self.twin_share)
        {
            let other = IdempotencyKey { fingerprint: self.rng.bits(), ..idempotency_key.clone() };
            requests.push(match self.rng.below(8) {
                0..=3 => Request::Write { steps, idempotency_key: Some(idempotency_key) },
                4 | 5 => Request::Outcome { id: idempotency_key.id },
                6 => {
                    Request::Write { steps: self.draw_steps().into(), idempotency_key: Some(other) }
                }
                _ => {
                    let fault = StepError { reason: Reason::Error, position: 0 };
                    Request::Abort { idempotency_key: other, fault }
                }
            });
        }
        requests
    }

    /// What a client does next, having heard the call's answer or lost its connection.
    pub fn follow_up(&mut self, call: &Call) -> Option<Request> {
        if let Some(request) = self.use_pin(call).or_else(|| self.read_on(call)) {
            return Some(request);
        }
        let renamed = call.steps().iter().find(|step| step.op == Op::ReadOp(ReadOp::Contents));
        match call.answer() {
            Some(Answer::Snapshot { at, outputs }) if let Some(source) = renamed => {
                Some(self.rename(&source.key, &outputs.to_vec(), *at))
            }
            Some(Answer::KeyScan(key_scan)) => Some(self.listing(key_scan.next?)),
            Some(Answer::Snapshot { at, .. }) if self.rng.chance(self.watch_share) => {
                let watch = |read: &Step| step(&read.key, Op::Watch { since: *at });
                let mut steps: Vec<_> = call.steps().iter().take(2).map(watch).collect();
                steps.extend(self.draw_steps());
                Some(self.write(steps))
            }
            Some(Answer::Snapshot { .. } | Answer::IdReused) => None,
            // Look at once for what was just acknowledged.
            Some(Answer::Final(_)) if !call.steps().is_empty() && self.rng.chance(0.3) => {
                let mut keys: Vec<_> = call.steps().iter().map(|step| step.key.clone()).collect();
                self.rng.shuffle(&mut keys);
                keys.truncate(self.rng.pick(&[1, 2, 8]));
                Some(Request::Read(keys.iter().map(|key| self.look_at(key)).collect()))
            }
            answer => {
                let id = call.id()?.clone();
                let is_final = matches!(answer, Some(Answer::Final(_)));
                let again = self.rng.chance(if is_final { 0.1 } else { 0.6 });
                again.then(|| self.rng.pick(&[call.request.clone(), Request::Outcome { id }]))
            }
        }
    }

    /// Reads that between them show all of every key that was ever used.
    pub fn audit(&self) -> Vec<Request> {
        let looks =
            [Op::GetIfString, Op::Fields, Op::ReadOp(ReadOp::Members), Op::ReadOp(ReadOp::Expiry)];
        let whole = |key| looks.clone().map(|op| answered(key, op));
        let steps: Vec<_> = self.keys.iter().flat_map(whole).collect();
        let sorted = self.keys.iter().map(sorted_sets::audit).filter(|steps| !steps.is_empty());
        steps
            .chunks(200)
            .map(<[Step]>::to_vec)
            .chain(sorted)
            .map(|it| Request::Read(it.into()))
            .collect()
    }

    fn write(&mut self, steps: Vec<Step>) -> Request {
        self.write_with_id(steps, self.id_share)
    }

    /// Sessions make batches too, but of fewer kinds of step.
    fn perhaps_as_batch(&mut self, request: Request) -> Request {
        match request {
            Request::Write { steps, idempotency_key: None }
                if self.features.pipelines && self.rng.chance(0.5) =>
            {
                let share = self.rng.pick(&[0.0, 0.4]);
                let tied = steps.iter().filter(|_| self.rng.chance(share));
                let ties = Ties::of([Vec::from_iter(tied.map(|step| step.key()))]);
                Request::MergedWrite { steps, ties }
            }
            request => request,
        }
    }

    /// It has an ID with this probability.
    fn write_with_id(&mut self, steps: Vec<Step>, probability: f64) -> Request {
        let idempotency_key = self.rng.chance(probability).then(|| {
            self.serial += 1;
            let home = if self.rng.chance(0.5) { self.player() as u64 } else { self.serial };
            let id = self.dated(format!("{{{home}}}order-{}", self.serial));
            IdempotencyKey {
                id: id.as_str().into(),
                fingerprint: self.rng.bits(),
                memo: Blob::default(),
            }
        });
        let steps =
            if idempotency_key.is_some() && self.rng.chance(0.01) { Vec::new() } else { steps };
        Request::Write { steps: steps.into(), idempotency_key }
    }

    fn read(&mut self) -> Request {
        if self.rng.chance(self.large_share) {
            return self.large_read();
        }
        let mut keys: Vec<_> = self.draw_steps().into_iter().map(|step| step.key).collect();
        keys.dedup();
        keys.extend((0..self.rng.pick(&[0, 0, 2, 6])).map(|_| self.any_key()));
        keys.truncate(self.rng.pick(&[1, 12, 12]));
        Request::Read(keys.iter().map(|key| self.look_at(key)).collect())
    }

    fn look_at(&mut self, key: &Blob) -> Step {
        let field = self.field_for(key);
        let op = match self.rng.below(6) {
            0 => Op::Exists { field },
            1 if field.is_some() => self.rng.pick(&[Op::Count, Op::Exists { field: None }]),
            2 | 3 if field.is_some() => Op::Fields,
            1 => Op::GetIfString,
            _ => Op::Get { field },
        };
        answered(key, op)
    }

    fn draw_steps(&mut self) -> Vec<Step> {
        self.rng.pick(&self.transaction_kinds)(self)
    }

    fn transfer(&mut self) -> Vec<Step> {
        let (from, to) = (self.owned("wallet"), self.owned("wallet"));
        let price = self.rng.between(1, 40);
        let mut steps = take(&from, None, price);
        steps.push(add(&to, None, price));
        if self.rng.chance(0.3) {
            steps.push(answered(&from, Op::Get { field: None }));
        }
        steps
    }

    /// An item moves from one bag to another, and coins the other way.
    fn trade(&mut self) -> Vec<Step> {
        let (from, to, item) = (self.owned("bag"), self.owned("bag"), self.item());
        let mut steps = self.transfer();
        steps.push(guard(&from, item.clone(), Test::Exists));
        steps.push(answered(&from, Op::Delete { field: item.clone() }));
        steps.push(set(&to, item, self.fresh_value()));
        steps
    }

    /// The item drop: stock that sells out, perhaps numbered, in a bundle or with a fee.
    fn purchase(&mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        for _ in 0..self.rng.pick(&[1, 1, 2]) {
            let (stock, field) = self.stock();
            steps.extend(take(&stock, field.clone(), self.rng.pick(&[1, 1, 3])));
            if self.rng.chance(0.2) {
                steps.push(answered(&stock, Op::Get { field }));
            }
        }
        steps.push(add(&self.owned("bag"), Some("gems".into()), 1));
        if self.rng.chance(0.4) {
            steps.push(add(&self.key("fees", 0), None, 1));
        }
        steps
    }

    fn restock(&mut self) -> Vec<Step> {
        let ((stock, field), count) = (self.stock(), self.rng.between(1, 12));
        let choices = [add(&stock, field.clone(), count), set(&stock, field, count.into())];
        vec![self.rng.pick(&choices), add(&self.owned("wallet"), None, count)]
    }

    /// Guards that bound a counter from above, before or after the add.
    fn fill_to_cap(&mut self) -> Vec<Step> {
        let ((stock, field), cap) = (self.stock(), self.rng.between(1, 10));
        let test = self.rng.pick(&[Test::Less(cap), Test::AtMost(cap), Test::Greater(cap - 5)]);
        let amount = self.rng.between(-2, 3);
        let mut steps = vec![guard(&stock, field.clone(), test), add(&stock, field, amount)];
        self.rng.shuffle(&mut steps);
        steps.push(add(&self.owned("wallet"), None, 1));
        steps
    }

    fn brink_of_overflow(&mut self) -> Vec<Step> {
        let (hoard, amount) = (self.key("hoard", 1), self.rng.between(-4, 4));
        let brink = self.rng.pick(&[i64::MAX - 5, i64::MIN + 5]);
        let change = match self.rng.below(8) {
            0 => set(&hoard, None, brink.into()),
            1 => add(&hoard, None, brink),
            _ => add(&hoard, None, amount),
        };
        vec![change, add(&self.owned("wallet"), None, 1)]
    }

    /// Whole-key deletes and guards, against writes to single fields.
    fn wipe_or_equip(&mut self) -> Vec<Step> {
        let mut one_bag = || {
            let (bag, field) = (self.owned("bag"), self.item());
            match self.rng.below(8) {
                0 => answered(&bag, Op::Delete { field: None }),
                1 => guard(&bag, None, self.rng.pick(&[Test::Exists, Test::Absent])),
                2 => answered(&bag, self.rng.pick(&[Op::Count, Op::Fields])),
                3 => answered(&bag, Op::Delete { field }),
                _ => answered(&bag, Op::Set { field, value: self.fresh_value() }),
            }
        };
        vec![one_bag(), one_bag()]
    }

    /// Write skew: each leaves only if the other, whose key it merely guards, stays.
    fn go_off_duty(&mut self) -> Vec<Step> {
        let (me, other) = (self.owned("duty"), self.owned("duty"));
        if self.rng.chance(0.4) {
            return vec![set(&me, None, "on".into()), set(&other, None, "on".into())];
        }
        let test = self.rng.pick(&[Test::Equal("on".into()), Test::NotEqual("off".into())]);
        vec![guard(&other, None, test), set(&me, None, "off".into())]
    }

    /// A key that comes and goes, which a watch must notice.
    fn flicker(&mut self) -> Vec<Step> {
        let flag = self.owned("flag");
        let choices =
            [set(&flag, None, self.fresh_value()), step(&flag, Op::Delete { field: None })];
        vec![self.rng.pick(&choices)]
    }

    /// Any steps on any keys, wrong types included.
    fn anything(&mut self) -> Vec<Step> {
        let (mut key, count) = (self.any_key(), self.rng.pick(&[1, 2, 4, 8]));
        let any_step = |_| {
            if self.rng.chance(0.6) {
                key = self.any_key();
            }
            let field = self.field_for(&key);
            let op = match self.rng.below(8) {
                0 | 1 => return self.look_at(&key),
                2 => return guard(&key, field, Test::AtLeast(self.rng.between(-3, 1))),
                3 => Op::Delete { field },
                4 | 5 => Op::Set { field, value: self.fresh_value() },
                _ => Op::Add { field, amount: self.rng.between(-2, 5) },
            };
            Step { answered: self.rng.chance(0.5), ..step(&key, op) }
        };
        (0..count).map(any_step).collect()
    }

    fn key(&mut self, kind: &str, owner: usize) -> Blob {
        let key = Blob::from(format!("{kind}:{{{owner}}}").as_str());
        self.keys.insert(key.clone());
        key
    }

    fn owned(&mut self, kind: &str) -> Blob {
        let player = self.player();
        self.key(kind, player)
    }

    fn any_key(&mut self) -> Blob {
        match self.rng.pick(&["wallet", "wallet", "bag", "bag", "flag", "junk", "junk", "stock"]) {
            "stock" => self.stock().0,
            kind => self.owned(kind),
        }
    }

    /// Half the time, one of the few players that everyone wants to trade with.
    fn player(&mut self) -> usize {
        let among = self.rng.pick(&[self.players, self.players.min(3)]);
        self.rng.below(among)
    }

    /// Odd shops keep their counters in a hash.
    fn stock(&mut self) -> (Blob, Option<Blob>) {
        match self.rng.below(self.shops) {
            shop if shop % 2 == 0 => (self.key("stock", 100 + shop), None),
            shop => (self.key("shelf", 100 + shop), Some(self.rng.pick(&ITEMS[..2]).into())),
        }
    }

    fn item(&mut self) -> Option<Blob> {
        Some(self.rng.pick(&ITEMS).into())
    }

    /// Junk has no settled type, and the rest are now and then mistaken too.
    fn field_for(&mut self, key: &Blob) -> Option<Blob> {
        let is_hash = key.starts_with(b"bag") || key.starts_with(b"shelf");
        let mistaken = self.rng.chance(if key.starts_with(b"junk") { 0.5 } else { 0.02 });
        self.item().filter(|_| is_hash != mistaken)
    }

    fn fresh_value(&mut self) -> Blob {
        self.serial += 1;
        match self.rng.below(20) {
            0 => format!("{}{}", self.serial, "-".repeat(self.rng.below(300))).as_str().into(),
            _ => (self.serial as i64).into(),
        }
    }
}
