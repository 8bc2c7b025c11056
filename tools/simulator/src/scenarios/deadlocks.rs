//! A few callers repeat a few shapes of transaction on the same keys, with no fault and no surge.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Request},
    step::{Op, Step, Test},
};

use super::{SHARDS, cluster};
use crate::{
    cluster::Notice,
    promise::{Violation, ensure},
    rng::{SeededRng, millis, seconds},
    run::Run,
    steps::{add, answered, guard, set, step, take},
    wait_cycles::WaitCycles,
};

const LOAD_LENGTH: Duration = millis(1500);
const LOOK_EVERY: Duration = millis(2);
/// No cycle may last this long. One through a counter that is delegated before it is hot lasts 50 ms.
const LONGEST_CYCLE: Duration = millis(100);
/// A cycle of this age was not broken at once. That happens only while the order of locks is being
/// learnt or is changing, so the time for which there is any such cycle has a limit too.
const SLOW_CYCLE: Duration = millis(10);
const MOST_TIME_IN_CYCLES: Duration = millis(150);

struct Callers {
    run: Run,
    count: usize,
}

impl Callers {
    fn new(count: usize) -> Callers {
        let mut run = cluster(3);
        run.cluster.network.latency = Duration::from_micros(200);
        run.cluster.machines.iter_mut().for_each(|machine| machine.disk.make_healthy());
        run.cluster.max_packets = u64::MAX;
        run.pass(seconds(3)).unwrap();
        Callers { run, count }
    }

    /// A key on each of these shards, whose string or field is 1.
    fn keys<const N: usize>(&mut self, shards: [u16; N], field: &Option<Blob>) -> [Blob; N] {
        let keys = shards.map(|shard| self.run.unused_key(GroupId(shard)));
        let steps = keys.iter().map(|key| set(key, field.clone(), 1.into())).collect();
        self.run.retry_until_final(Request::Write { steps, idempotency_key: None }).unwrap();
        keys
    }

    /// Each caller sends its next steps as soon as it is answered. Returns how many were served.
    fn offer(&mut self, mut next: impl FnMut(usize) -> Vec<Step>) -> Result<usize, Violation> {
        let cluster = &mut self.run.cluster;
        let (end, mut served) = (cluster.now + LOAD_LENGTH, 0);
        let (mut idle, mut calls) = (Vec::from_iter(0..self.count), BTreeMap::new());
        let (mut cycles, mut next_look) = (WaitCycles::default(), cluster.now);
        let mut in_cycles = Duration::ZERO;
        while cluster.now < end || !calls.is_empty() {
            while cluster.now < end
                && let Some(caller) = idle.pop()
            {
                let write = Request::Write { steps: next(caller).into(), idempotency_key: None };
                calls.insert(cluster.request(caller % 3, write), caller);
            }
            cluster.step(next_look)?;
            while let Some(notice) = cluster.notices.pop_front() {
                if let Notice::Ended(call) = notice
                    && let Some(caller) = calls.remove(&call)
                {
                    let answer = cluster.history.calls[call].answer();
                    let is_served = matches!(answer, Some(Answer::Final(_)));
                    ensure!(is_served, Goodput, "one of a few callers gets {answer:?}");
                    served += 1;
                    idle.push(caller);
                }
            }
            if cluster.now >= next_look {
                next_look = cluster.now + LOOK_EVERY;
                cycles.look(cluster.lock_waits(), cluster.now);
                let stuck = cycles.held_up_for(LONGEST_CYCLE, cluster.now).len();
                ensure!(stuck == 0, NoDeadlock, "a cycle holds up {stuck} for {LONGEST_CYCLE:?}");
                if !cycles.held_up_for(SLOW_CYCLE, cluster.now).is_empty() {
                    in_cycles += LOOK_EVERY;
                }
                ensure!(in_cycles <= MOST_TIME_IN_CYCLES, NoDeadlock, "cycles keep forming");
            }
        }
        Ok(served)
    }
}

/// What a transaction does to one of the keys.
#[derive(Debug, Clone, Copy)]
enum Touch {
    Set,
    Delete,
    Get,
    Guard,
    Add,
    BoundedAdd,
    GuardedAdd,
    Number,
    GuardedSet,
    Swap,
    /// It guards and sets one of several other fields, if the key is a hash, and then adds.
    Sell,
    /// It sets one of several cooler keys on the same shard instead.
    Neighbour,
    /// It needs all of the key to exist, and no field in particular.
    Exists,
    /// It reads another field, which nobody writes, if the key is a hash.
    GetAside,
}

impl Touch {
    const DRAWN: [Touch; 19] = {
        use Touch::*;
        [
            Set, Set, Add, Add, Number, Number, Get, Guard, BoundedAdd, Delete, GuardedAdd,
            GuardedSet, GuardedSet, Swap, Sell, Neighbour, Exists, Exists, GetAside,
        ]
    };

    /// `other` tells the other fields, or the cooler keys, apart.
    fn steps(self, key: &Blob, field: &Option<Blob>, other: Blob) -> Vec<Step> {
        let unequal = |field| guard(key, field, Test::NotEqual("closed".into()));
        let (put, bump) = (|field| set(key, field, 5.into()), add(key, field.clone(), 1));
        let (get, field) = (answered(key, Op::Get { field: field.clone() }), field.clone());
        match self {
            Touch::Set => vec![put(field)],
            Touch::Delete => vec![step(key, Op::Delete { field })],
            Touch::Get => vec![get],
            Touch::Guard => vec![unequal(field)],
            Touch::Add => vec![bump],
            Touch::BoundedAdd => take(key, field, -1),
            Touch::GuardedAdd => vec![unequal(field), bump],
            Touch::Number => vec![bump, get],
            Touch::Sell if field.is_some() => {
                vec![unequal(Some(other.clone())), put(Some(other)), bump]
            }
            Touch::GuardedSet | Touch::Sell => vec![unequal(field.clone()), put(field)],
            Touch::Exists => vec![guard(key, None, Test::Exists)],
            Touch::GetAside => vec![answered(key, Op::Get { field: field.map(|_| "name".into()) })],
            Touch::Swap => vec![get, put(field)],
            Touch::Neighbour => {
                vec![set(&Blob::new(&[b"{", &**key, b"}", &*other].concat()), None, 1.into())]
            }
        }
    }
}

fn offer_random_shapes(seed: u64) -> Result<(), String> {
    let mut rng = SeededRng::new(seed);
    let mut callers = Callers::new(rng.pick(&[2, 4, 12, 12, 30]));
    let field = rng.chance(0.5).then(|| "gold".into());
    let mut shards = Vec::from_iter(0..SHARDS);
    rng.shuffle(&mut shards);
    let keys = callers.keys([shards[0], shards[1], shards[2]], &field);
    let shapes = Vec::from_iter((0..rng.pick(&[2, 2, 3])).map(|_| {
        let mut places = [0, 1, 2];
        rng.shuffle(&mut places);
        let places = &places[..rng.pick(&[2, 2, 3])];
        Vec::from_iter(places.iter().map(|&place| (place, rng.pick(&Touch::DRAWN))))
    }));
    let served = callers.offer(|caller| {
        let steps = |&(place, touch): &(usize, Touch)| {
            touch.steps(&keys[place], &field, (rng.below(20) as i64).into())
        };
        shapes[caller % shapes.len()].iter().flat_map(steps).collect()
    });
    served.map(drop).map_err(|violation| format!("seed {seed}, {shapes:?}: {violation}"))
}

#[test]
fn no_mix_of_transactions_on_a_few_keys_deadlocks() {
    let failures = Vec::from_iter((0..40).filter_map(|seed| offer_random_shapes(seed).err()));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn trades_in_both_directions_reach_a_third_of_the_rate_of_one() {
    let (mut callers, gold) = (Callers::new(16), Some("gold".into()));
    let [one_way, both_ways] = [1, 2].map(|directions| {
        let banks = callers.keys([0, 1], &gold);
        let trade = |caller: usize| {
            let (seller, buyer) = (&banks[caller % directions], &banks[1 - caller % directions]);
            let item = Blob::from(caller as i64);
            let sale = Touch::Sell.steps(seller, &gold, item.clone());
            let purchase = Touch::Number.steps(buyer, &gold, item.clone());
            [sale, vec![set(buyer, Some(item), 1.into())], purchase].concat()
        };
        callers.offer(trade).unwrap()
    });
    assert!(3 * both_ways >= one_way, "{both_ways} trades against {one_way}");
    callers.run.conclude().unwrap();
}
