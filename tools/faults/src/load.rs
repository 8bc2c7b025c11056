//! Traffic: a steady mix of every kind of request, and the audit.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread::{self, JoinHandle, sleep},
    time::Duration,
};

use anyhow::{Result, bail};
use fastrand::Rng;

use crate::{
    actor::{Actor, Recorder},
    economy::{self, LANES, STOCK},
    history::{Action, Answer, Form, History, Moment, Op, Transfer, Verb},
};

/// The steady load keeps to the guilds below this.
pub const GUILDS: u32 = 64;
/// Buyers go on asking for an item until half as many again have tried as there was stock.
const BUYERS: u32 = STOCK as u32 * 3 / 2;
const BACKOFF: Duration = Duration::from_millis(20);
const MAX_TRIES: usize = 6;
/// A write that got no reply has landed within this, or never will.
const LANDING: Duration = Duration::from_secs(6);
const AUDITORS: usize = 64;
const AUDIT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Pace {
    /// Connections, each with one request at a time
    #[arg(long, default_value_t = 64)]
    pub clients: u32,
    /// Operations a second, from all of them together
    #[arg(long, default_value_t = 1500)]
    pub rate: u32,
}

/// Clients that trade until this is dropped.
pub struct Load {
    stop: Arc<AtomicBool>,
    clients: Vec<JoinHandle<()>>,
}

impl Load {
    /// Every kind of request.
    pub fn mixed(recorder: &Arc<Recorder>, pace: Pace, seed: u64) -> Load {
        let buyers = AtomicU32::new(0);
        Load::start(recorder, pace, seed, move |actor, rng| match rng.u8(..102) {
            100.. => pursue_together(actor, overlapping_actions(&buyers, rng), rng),
            0..40 => transfer(actor, rng),
            40..65 => pursue(actor, purchase(&buyers, rng), rng),
            65..72 => pursue(actor, Action::Count { item: buyers.load(Relaxed) / BUYERS }, rng),
            72..80 => pursue(actor, Action::Look(some_accounts(LANES as usize, rng)), rng),
            _ => pursue(actor, Action::Look(some_accounts(rng.usize(1..5), rng)), rng),
        })
    }

    /// Pipelines of transfers and looks, with and without IDs, as a connection that many callers
    /// share would carry. Half of them keep to one guild, so that their commands share keys.
    pub fn pipelines(recorder: &Arc<Recorder>, seed: u64) -> Load {
        Load::start(recorder, Pace { clients: 10, rate: 50 }, seed, |actor, rng| {
            let guild = rng.bool().then(|| rng.u32(..GUILDS));
            let count = rng.usize(2..40);
            let mut ops: Vec<_> =
                (0..count).map(|_| actor.recorder.begin(pipelined_action(guild, rng))).collect();
            actor.attempt_in_order(&mut ops);
            if ops.iter().any(|op| op.settled().is_none()) {
                actor.move_on();
            }
            ops.into_iter().for_each(|op| actor.recorder.keep(op));
        })
    }

    /// Transfers and looks on the cluster-mode port. These clients keep no map, and a node that is
    /// cut off ends their connections.
    pub fn cluster_mode(recorder: &Arc<Recorder>, seed: u64) -> Load {
        Load::start(recorder, Pace { clients: 8, rate: 200 }, seed, |actor, rng| {
            actor.use_cluster_mode_port();
            match rng.u8(..4) {
                0 => pursue(actor, Action::Look(some_accounts(rng.usize(1..5), rng)), rng),
                // One that is refused is never sent again, so that any effect would be found.
                1 => _ = actor.once(pipelined_action(None, rng)),
                _ => transfer(actor, rng),
            }
        })
    }

    /// Calls `act` at a steady pace. A client that falls behind does not make up for it.
    pub fn start(
        recorder: &Arc<Recorder>,
        pace: Pace,
        seed: u64,
        act: impl Fn(&mut Actor, &mut Rng) + Send + Sync + 'static,
    ) -> Load {
        let (stop, act, mut seeds) =
            (Arc::new(AtomicBool::new(false)), Arc::new(act), Rng::with_seed(seed));
        let period = Duration::from_secs(pace.clients.into()) / pace.rate;
        let client = |place: u32| {
            let (stop, act, mut rng) = (stop.clone(), act.clone(), seeds.fork());
            let mut actor = Actor::new(recorder, place as usize);
            let mut due = recorder.now() + period * place / pace.clients;
            thread::spawn(move || {
                while !stop.load(Relaxed) {
                    actor.recorder.sleep_until(due);
                    act(&mut actor, &mut rng);
                    due = actor.recorder.now().max(due + period);
                    // Wandering brings clients back to a node that they once gave up.
                    if rng.u8(..100) == 0 {
                        actor.move_on();
                    }
                }
            })
        };
        let clients = (0..pace.clients).map(client).collect();
        Load { stop, clients }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        self.clients.drain(..).for_each(|client| client.join().expect("a client panicked"));
    }
}

/// Accounts of one guild. The first two guilds get a third of the traffic, so that it conflicts.
fn some_accounts(count: usize, rng: &mut Rng) -> Vec<u32> {
    let guilds = if rng.u8(..3) == 0 { 2 } else { GUILDS };
    let mut accounts = economy::guild(rng.u32(..guilds));
    rng.shuffle(&mut accounts);
    accounts.truncate(count);
    accounts
}

fn purchase(buyers: &AtomicU32, rng: &mut Rng) -> Action {
    let item = buyers.fetch_add(1, Relaxed) / BUYERS;
    // Items take turns: shared adds alone, serial numbers alone, and both at once.
    let numbered = [false, true, rng.bool()][item as usize % 3];
    Action::Purchase { item, buyer: rng.u32(..LANES), numbered }
}

/// Actions of the kinds that take one command, and so can be sent with `ASYNC`.
fn overlapping_actions(buyers: &AtomicU32, rng: &mut Rng) -> Vec<Action> {
    let count = rng.usize(2..20);
    let action = |_| match rng.u8(..5) {
        0 => Action::Count { item: buyers.load(Relaxed) / BUYERS },
        1 | 2 => purchase(buyers, rng),
        _ => {
            let (accounts, amount) = (some_accounts(rng.usize(2..4), rng), rng.i64(1..40));
            Action::Transfer(Transfer { accounts, amount, witness: None, form: Form::Txn })
        }
    };
    (0..count).map(action).collect()
}

fn pipelined_action(guild: Option<u32>, rng: &mut Rng) -> Action {
    let mut accounts = economy::guild(guild.unwrap_or_else(|| rng.u32(..GUILDS)));
    rng.shuffle(&mut accounts);
    accounts.truncate(rng.usize(2..4));
    let form = match rng.u8(..6) {
        0 | 1 => return Action::Look(accounts),
        2 => Form::Txn,
        kind => Form::Block { id: kind == 3 },
    };
    Action::Transfer(Transfer { accounts, amount: rng.i64(1..40), witness: None, form })
}

fn transfer(actor: &mut Actor, rng: &mut Rng) {
    let mut accounts = some_accounts(rng.usize(2..5), rng);
    let form = match rng.u8(..4) {
        0 => match actor.fetch(&actor.recorder.economy.watch(&accounts)) {
            Some(stamps) => Form::Watched { id: rng.bool(), stamps },
            None => return actor.move_on(),
        },
        1 => Form::Block { id: rng.bool() },
        _ => Form::Txn,
    };
    let witness = accounts.pop_if(|_| rng.bool());
    pursue(
        actor,
        Action::Transfer(Transfer { accounts, amount: rng.i64(1..40), witness, form }),
        rng,
    );
}

/// Tries for a final answer, in all the ways that the action allows, and records it.
fn pursue(actor: &mut Actor, action: Action, rng: &mut Rng) {
    // A watch lasts only as long as its connection.
    let resendable =
        !matches!(&action, Action::Transfer(Transfer { form: Form::Watched { .. }, .. }));
    let mut op = actor.recorder.begin(action);
    let mut verb = if op.action.writes() && rng.u8(..40) == 0 { Verb::Abandon } else { Verb::Send };
    loop {
        let answer = &actor.attempt(&mut op, verb).answer;
        // Now and then a client asks again although it has its answer.
        if answer.is_final() && rng.u8(..30) > 0 {
            break;
        }
        actor.move_on();
        if verb != Verb::Abandon {
            sleep(BACKOFF);
        }
        if !op.action.has_id() || tries_besides_peeks(&op) == MAX_TRIES {
            break;
        }
        if rng.bool() {
            actor.attempt(&mut op, Verb::Peek);
        }
        let resend = resendable && verb != Verb::Outcome && rng.u8(..3) > 0;
        verb = if resend { Verb::Send } else { Verb::Outcome };
    }
    actor.recorder.keep(op);
}

/// Does the same for several actions at once, on one connection.
fn pursue_together(actor: &mut Actor, actions: Vec<Action>, rng: &mut Rng) {
    let recorder = actor.recorder.clone();
    let mut open: Vec<_> = actions.into_iter().map(|it| (recorder.begin(it), Verb::Send)).collect();
    loop {
        actor.attempt_all(&mut open);
        let is_done = |(op, _): &mut (Op, Verb)| {
            let is_settled = op.settled().is_some() && rng.u8(..10) > 0;
            is_settled || !op.action.has_id() || op.tries.len() == MAX_TRIES
        };
        open.extract_if(.., is_done).for_each(|(op, _)| recorder.keep(op));
        if open.is_empty() {
            return;
        }
        for (op, verb) in &mut open {
            let may_be_fenced = op.tries.iter().any(|it| it.verb == Verb::Outcome);
            let verbs = [Verb::Send, Verb::Peek, Verb::Outcome];
            *verb = verbs[rng.usize(usize::from(may_be_fenced)..verbs.len())];
        }
        actor.move_on();
        sleep(BACKOFF);
    }
}

fn tries_besides_peeks(op: &Op) -> usize {
    op.tries.iter().filter(|it| it.verb != Verb::Peek).count()
}

/// Once all clients have stopped: asks for every ID's outcome, and reads every mark and balance.
pub fn audit(recorder: &Arc<Recorder>) -> Result<History> {
    let mut ops = std::mem::take(&mut *recorder.ops.lock().unwrap());
    let unsettled = ops.iter().filter(|op| op.action.writes() && op.settled().is_none());
    let last_doubt = unsettled.flat_map(|op| &op.tries).map(|it| it.ended).max();
    recorder.sleep_until(last_doubt.map_or(Moment::ZERO, |it| it + LANDING));

    let audit = recorder.now();
    let (mut guilds, mut items) = (BTreeSet::new(), BTreeSet::new());
    for op in &ops {
        match &op.action {
            Action::Transfer(transfer) => _ = guilds.insert(transfer.accounts[0] / LANES),
            Action::Purchase { item, .. } => _ = items.insert(*item),
            Action::Look(_) | Action::Count { .. } => {}
        }
    }
    ops.extend(guilds.into_iter().map(|it| recorder.begin(Action::Look(economy::guild(it)))));
    ops.extend(items.into_iter().map(|item| recorder.begin(Action::Count { item })));

    let share = ops.len().div_ceil(AUDITORS).max(1);
    thread::scope(|scope| {
        let auditors = ops.chunks_mut(share).enumerate().map(|(place, ops)| {
            let mut actor = Actor::new(recorder, place);
            scope.spawn(move || ops.iter_mut().try_for_each(|op| examine(&mut actor, op)))
        });
        auditors
            .collect::<Vec<_>>()
            .into_iter()
            .try_for_each(|it| it.join().expect("an auditor panicked"))
    })?;
    Ok(History { ops, audit, absences: None })
}

fn examine(actor: &mut Actor, op: &mut Op) -> Result<()> {
    if op.tries.is_empty() || op.action.has_id() {
        let verb = if op.action.has_id() { Verb::Outcome } else { Verb::Send };
        insist(actor, |actor| {
            let answer = &actor.attempt(op, verb).answer;
            (answer.is_final() || matches!(answer, Answer::Nonsense(_))).then_some(())
        })?;
    }
    if op.action.writes() {
        let marks = economy::alone(redis::cmd("MGET").arg(actor.recorder.economy.marks(op)));
        op.marks = insist(actor, |actor| actor.fetch(&marks))?;
    }
    Ok(())
}

/// Asks one host after another until there is an answer.
pub fn insist<T>(actor: &mut Actor, mut ask: impl FnMut(&mut Actor) -> Option<T>) -> Result<T> {
    let deadline = actor.recorder.now() + AUDIT_TIMEOUT;
    while actor.recorder.now() < deadline {
        if let Some(answer) = ask(actor) {
            return Ok(answer);
        }
        actor.move_on();
        sleep(BACKOFF);
    }
    bail!("the audit got no answer for {AUDIT_TIMEOUT:?}; bring every shard back")
}
