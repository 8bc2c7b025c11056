//! Start-up and shutdown: one run of a node, from opening its disk to closing it.
//!
//! A process may hold several runs, because a node whose files prove old or damaged starts again
//! without exiting. A graceful shutdown first transfers the node's leaderships, then redirects
//! other nodes for a moment, answers the requests that it has already read, and last tells other
//! nodes that it will publish no more.

use std::{
    mem::discriminant,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tallyport_connections::{ClientLoad, spool::Progress};
use tallyport_model::{
    NodeId,
    disk::{DiskCondition, DiskEvent, Recovered},
    last_run::LastRun,
    told_time::ToldTime,
    version::Release,
};
use tallyport_node::{self as node, AckTable, GiantGate, Input, Stop, Worker};
use tallyport_placement::Identity;
use tallyport_storage::Disk;

use crate::{
    acceptance,
    acceptor::{Acceptor, tls_handshaker},
    auth::{Authenticator, RecoveryKey},
    clients::{console_requests::ConsoleRequests, spooler},
    config::{Config, SPEAKS},
    data_files::{self, DataFiles},
    errands::Errands,
    mail::{Mail, Notice},
    mailbox::{Mailbox, MailboxReceiver},
    observe::{events::EventLog, metrics::LEADER_SEARCH_TIMEOUT, slowlog::SlowLog},
    peers::{AddressBook, CopyBudget, Network},
    resources::{
        activity::WorkerActivity,
        disposer::Disposer,
        free_pages::FreePages,
        memory::{self, LoadMonitor, MemoryMonitor, Shares},
        meter,
    },
    shared::Shared,
    system::{random, wall_time},
    web,
    web::newcomer,
    worker::{
        crew::Crew,
        driver::Driver,
        rounds,
        watchdog::{TurnWatchdog, exit_if_reads_hang},
    },
};

/// How long a node that leads nothing stays, to point other nodes' coordinators at its successors.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(400);
/// Every request is answered within 3 seconds. The rest is for clients that are still taking their replies.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
/// If the last rounds of messages take longer, other nodes close their subscribers, as after a crash.
const LAST_ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// Opens the disk, starts every thread, and waits until the node stops. Returns why it stopped, or
/// `None` if the process must exit at once.
pub(crate) fn run_once(
    config: &Config,
    files: &mut DataFiles,
    acceptor: &mut Acceptor,
    acceptance: &mut acceptance::Acceptance,
) -> Result<Option<Stop>> {
    // This is declared before the disk, so that it outlives it.
    let mut _closing = None;
    let shares = Shares::of(config.memory);
    let high_watermark = shares.with_spare(config.spare_memory).high_watermark;
    let receivers: Result<Vec<_>, _> =
        (0..config.threads).map(|_| MailboxReceiver::new()).collect();
    let receivers = receivers.context("raise the limit on open files")?;
    let mailboxes: Vec<_> = receivers.iter().map(MailboxReceiver::mailbox).collect();

    // Open the disk, and build what the threads will share.
    let deliver = || deliver_to(mailboxes.clone(), high_watermark, config.release_memory);
    let (disk, mut recovered) = files.open(shares.storage, deliver)?;
    let required = tallyport_placement::required_version(recovered.node.as_deref());
    if required > SPEAKS {
        return Ok(Some(Stop::OldRelease(required)));
    }
    let has_moved =
        tallyport_placement::has_moved(recovered.node.as_deref(), &config.peer_advertise);
    let name = if has_moved { NodeId::from_random(random()) } else { disk.node() };
    let run = begin_run(&disk, &recovered, has_moved);
    acceptance.apply(config, &disk, &mut recovered).context("cannot write to --dir")?;
    if config.http.is_some()
        && recovered.replicas.is_empty()
        && let Err(error) = newcomer::mark(&config.dir)
    {
        tracing::warn!(
            "cannot note in --dir that this node is new, so a restart may make it ready too soon: {error}"
        );
    }
    let tls_handshaker = MailboxReceiver::new()?;
    let chunk_bytes = node::Tuning::default().replication.message_bytes;
    let (clients, spool_jobs) = ClientLoad::new(config.threads, shares.clients);
    let workers = mailboxes.clone();
    let clients = clients.waking(move |worker| workers[usize::from(worker)].send(Mail::Wake));
    let started_at = Instant::now();
    let address_book = Arc::new(
        AddressBook::new(name, config.peer_advertise.clone(), config.memory)
            .with_sync_counts(disk.sync_counts().clone())
            .with_run(run.as_ref().map_or(0, |run| run.number)),
    );
    let console_requests = Arc::<ConsoleRequests>::default();
    let shared = Arc::new(Shared {
        config: config.clone(),
        started_at,
        network: Network::new(config, &address_book, &mailboxes, started_at)?,
        address_book,
        copying: CopyBudget::new(config.copy_rate, chunk_bytes),
        readings: Mutex::new(meter::first_readings(&disk, config)),
        disk,
        clients: Arc::new(clients),
        spool_space: spooler::start(&config.dir, spool_jobs, deliver_spooled(mailboxes.clone()))?,
        acceptor: acceptor.mailbox(),
        tls_handshaker: tls_handshaker.mailbox(),
        authenticator: Arc::new(Authenticator::start(config, mailboxes.clone())?),
        recovery_key: RecoveryKey::create(&config.dir),
        activity: Arc::new(WorkerActivity::new(config.threads)),
        disposer: Disposer::start()?,
        errands: Errands::start(config, mailboxes.clone(), console_requests.clone())?,
        console_requests,
        slow_log: Arc::new(SlowLog::new(config.threads)),
        events: EventLog::default(),
        cache_allowance: shares.caches.into(),
        rebuild_id: Default::default(),
        worker_metrics: mailboxes.iter().map(|_| Mutex::default()).collect(),
        mailboxes,
    });

    // Rebuild each worker from what the disk held. Only then may clients connect.
    let (mut drivers, giant_gate) = (Vec::new(), GiantGate::default());
    let (ack_table, told_time) = (AckTable::default(), ToldTime::default());
    for (index, receiver) in (0..).zip(receivers) {
        let memory = shares.caches / usize::from(config.threads);
        let worker_config = worker_config(&shared, index, memory, files.is_separating());
        match Worker::new(worker_config, &recovered, shared.now()) {
            Ok(mut worker) => {
                worker.set_giant_gate(giant_gate.clone());
                worker.set_ack_table(ack_table.clone());
                worker.set_told_time(told_time.clone());
                worker.set_subscribers(shared.clients.clone());
                drivers.push(Driver::new(shared.clone(), index, worker, receiver));
            }
            Err(error) => return Ok(Some(Stop::Foreign(format!("the node's record ({error})")))),
        }
    }
    tracing::info!(
        node = ?shared.address_book.node,
        clients = config.advertise,
        peers = config.peer_advertise,
        threads = config.threads,
        replicas = recovered.replicas.len(),
        "started"
    );
    if has_moved {
        tracing::warn!(
            "these files last ran at another peer address, so nothing is served from them until \
             --join leads to a member that has not moved, or to all the members at their new \
             addresses; if only some were moved or copied, start each with --new-cluster NAME"
        );
    } else if recovered.evidence.is_rolled_back && recovered.condition == DiskCondition::Sound {
        tracing::warn!(
            "these files have been replaced by an older copy since this machine started"
        );
    }
    let is_rejoining = !recovered.replicas.is_empty() && !has_moved;
    drop(recovered);
    drivers[0].apply_recovered_state();
    if !is_rejoining {
        acceptor.take_clients()?;
    }

    // Run the threads. The scope ends when all of them have exited.
    let (watchdog, crew) = (&TurnWatchdog::default(), &Crew::new(&shared, drivers));
    std::thread::scope(|scope| {
        let (running, all_finished) = std::sync::mpsc::channel();
        let started = (0..config.threads).try_for_each(|index| {
            let thread = std::thread::Builder::new().name(format!("worker-{index}"));
            let running = running.clone();
            let run = move || rounds::run(crew, index, &watchdog.enroll(running));
            thread.spawn_scoped(scope, run).map(drop)
        });
        let ((_standing_by, stop), enrolled) = (std::sync::mpsc::channel(), running.clone());
        let started = started.and_then(|()| {
            let thread = std::thread::Builder::new().name("standby".into());
            let run = move || crew.stand_by(&stop, &watchdog.enroll(enrolled));
            thread.spawn_scoped(scope, run).map(drop)
        });
        let started = started.and_then(|()| {
            let thread = std::thread::Builder::new().name("watchdog".into());
            thread.spawn_scoped(scope, move || watchdog.run(&all_finished)).map(drop)
        });
        let started = started.and_then(|()| {
            let thread = std::thread::Builder::new().name("tls-handshaker".into());
            thread.spawn_scoped(scope, || tls_handshaker::run(&shared, tls_handshaker)).map(drop)
        });
        let ((_metering, stop), node) = (std::sync::mpsc::channel(), &shared);
        let started = started.and_then(|()| {
            let thread = std::thread::Builder::new().name("meter".into());
            thread.spawn_scoped(scope, move || meter::run(node, &stop)).map(drop)
        });
        #[cfg(target_os = "linux")]
        let _monitoring = {
            let ((monitoring, stop), node) = (std::sync::mpsc::channel(), &shared);
            let monitor = move || {
                crate::resources::scheduling::monitor(
                    &node.activity,
                    &node.disk,
                    config.may_pin,
                    &stop,
                )
            };
            let thread = std::thread::Builder::new().name("scheduling".into());
            thread.spawn_scoped(scope, monitor).map(|_| monitoring)
        };
        let ending = started.context("use fewer --threads").and_then(|()| {
            acceptor
                .take_clients_when(&shared, LEADER_SEARCH_TIMEOUT, || shared.knows_leaders())?;
            Ok(supervise(&shared, acceptor))
        });
        if let Ok(None | Some(Stop::Drained | Stop::Ticketed(_))) = ending {
            _closing = exit_if_reads_hang(&config.dir);
        }
        shared.tls_handshaker.send(None);
        shared.broadcast(|| Mail::Exit);
        // The allocator outlives a node's restart within the process.
        (config.keep_free_pages)(false);
        ending
    })
    .inspect(|stop| {
        shared.network.hang_up();
        run.into_iter().for_each(|run| seal(&shared, run, has_moved, stop.as_ref()));
        acceptor.forget_workers();
        files.note_cluster(shared.address_book.cluster());
    })
}

/// Records this run on the disk, and returns it. Files that have moved serve nothing in this one, so they
/// keep their last run, which is returned if it is sealed.
fn begin_run(disk: &Disk, recovered: &Recovered, has_moved: bool) -> Option<LastRun> {
    if has_moved {
        return recovered.last_run.clone().filter(|last| last.seal.is_some());
    }
    let Recovered { last_run, sync_seq, evidence, .. } = recovered;
    let run = LastRun::after(last_run.as_ref(), *sync_seq, evidence.id);
    if let Err(error) = disk.begin_run(&run) {
        tracing::warn!("cannot record this start: {error}");
    }
    Some(run)
}

/// Has the disk sealed if the node stops by request, or seals it again if it has only changed its address.
/// The workers must have ended.
fn seal(shared: &Shared, run: LastRun, has_moved: bool, stop: Option<&Stop>) {
    let ticket = match stop {
        _ if has_moved => return shared.disk.seal_on_close(run, None),
        None | Some(Stop::Drained) => None,
        Some(Stop::Ticketed(ticket)) => Some(*ticket),
        Some(_) => return,
    };
    let heard = shared.address_book.heard_runs(&run.heard, shared.network.runs());
    shared.disk.seal_on_close(LastRun { heard, ..run }, ticket);
}

/// Runs the acceptor and the periodic work of the main thread until the node must stop.
fn supervise(shared: &Arc<Shared>, acceptor: &mut Acceptor) -> Option<Stop> {
    let mut draining = false;
    let mut memory_monitor = MemoryMonitor::new(shared.config.memory, shared.config.spare_memory);
    let mut free_pages = FreePages::new(shared.config.most_memory(), shared.now());
    let mut next_console_metrics = Instant::now() + web::CONSOLE_METRICS_INTERVAL;
    let mut next_check = next_console_metrics;
    let mut user_meter = web::UserMeter::default();
    let stop = loop {
        match acceptor.serve(shared, next_check) {
            Some(notice @ (Notice::Terminate | Notice::ShutDown)) if !draining => {
                tracing::info!("handing over leadership before stopping");
                let input =
                    if let Notice::ShutDown = notice { Input::ShutDown } else { Input::Drain };
                shared.mailbox(0).send(Mail::Input(input));
                draining = true;
            }
            Some(Notice::Interrupt) => return None,
            Some(Notice::Stop(stop @ (Stop::Drained | Stop::Ticketed(_) | Stop::Removed))) => {
                break stop;
            }
            Some(Notice::Stop(stop)) => {
                let recorded = match stop {
                    Stop::OldDisk(_) | Stop::Replaceable(_) | Stop::Fenced(_) => {
                        shared.disk.discard_evidence()
                    }
                    Stop::Staggered => shared.disk.set_staggered(true),
                    _ => Ok(()),
                };
                if let Err(error) = recorded {
                    return Some(Stop::Failed(error.to_string()));
                }
                // The next start will find the same fault, and deal with it.
                let is_fatal = matches!(stop, Stop::Failed(_) | Stop::Foreign(_));
                return if draining && !is_fatal { None } else { Some(stop) };
            }
            // If this fails, the next start only asks again.
            Some(Notice::SyncCheckEnded) => _ = shared.disk.end_sync_check(),
            Some(Notice::CompareQuarantined(cluster, cuts)) => {
                data_files::compare_quarantined(&shared.config.dir, cluster, cuts);
            }
            Some(Notice::DeleteQuarantined(cluster, cuts)) => {
                data_files::delete_quarantined(&shared.config.dir, cluster, cuts);
            }
            Some(Notice::Event(event)) => shared.events.record(event),
            Some(
                Notice::Terminate
                | Notice::ShutDown
                | Notice::ClientsClosed
                | Notice::PublishingStopped,
            ) => {}
            None if let Some(required) = shared.address_book.unspoken_version() => {
                return Some(Stop::OldRelease(required));
            }
            None => {
                let (now, resident) = (Instant::now(), memory::resident().unwrap_or(0));
                let wait = memory_monitor.check(resident, || shared.relieve_memory());
                let worked = shared.activity.working_time() / u32::from(shared.config.threads);
                if let Some(keeps) = free_pages.update(worked, resident, shared.now()) {
                    tracing::debug!("free pages are kept: {keeps}");
                    (shared.config.keep_free_pages)(keeps);
                }
                if now >= next_console_metrics {
                    web::take_console_metrics(shared, &mut user_meter);
                    shared.fit_caches();
                    next_console_metrics = now + web::CONSOLE_METRICS_INTERVAL;
                }
                next_check = next_console_metrics.min(now + wait);
            }
        }
    };
    shut_down_gracefully(shared, acceptor).then_some(stop)
}

/// Redirects other nodes for a moment, and then closes the clients as their requests are answered.
/// Returns `false` if an interrupt came before the clients were told to close.
fn shut_down_gracefully(shared: &Arc<Shared>, acceptor: &mut Acceptor) -> bool {
    let deadline = Instant::now() + SHUTDOWN_DELAY;
    while let Some(notice) = acceptor.serve(shared, deadline) {
        if matches!(notice, Notice::Interrupt) {
            return false;
        }
    }

    shared.broadcast(|| Mail::CloseClients);
    if await_workers(shared, acceptor, &Notice::ClientsClosed, CLOSE_TIMEOUT) {
        shared.broadcast(|| Mail::StopPublishing);
        await_workers(shared, acceptor, &Notice::PublishingStopped, LAST_ROUND_TIMEOUT);
    }
    true
}

/// Waits until every worker has sent this notice, or the time is up. Returns `false` after an interrupt.
fn await_workers(
    shared: &Arc<Shared>,
    acceptor: &mut Acceptor,
    awaited: &Notice,
    timeout: Duration,
) -> bool {
    let deadline = Instant::now() + timeout;
    let mut busy = shared.config.threads;
    while busy > 0 {
        match acceptor.serve(shared, deadline) {
            Some(notice) if discriminant(&notice) == discriminant(awaited) => busy -= 1,
            Some(Notice::Interrupt) => return false,
            None => break,
            Some(Notice::Event(event)) => shared.events.record(event),
            Some(_) => {}
        }
    }
    true
}

/// Makes the callback through which the disk's threads send their results to the workers.
fn deliver_to(
    mailboxes: Vec<Arc<Mailbox<Mail>>>,
    high_watermark: usize,
    release_memory: impl Fn() + Send + Sync,
) -> impl Fn(usize, Vec<DiskEvent>) + Send + Sync {
    let load_monitor = LoadMonitor::new(high_watermark);
    move |worker, events| {
        events.iter().for_each(warn_of_damage);
        if events.iter().any(|event| load_monitor.must_release(event)) {
            release_memory();
        }
        let mail = events.into_iter().map(|event| Mail::Input(Input::Disk(event)));
        mailboxes[worker].send_with(|waiting, _| waiting.extend(mail));
    }
}

fn deliver_spooled(mailboxes: Vec<Arc<Mailbox<Mail>>>) -> impl Fn(Progress) + Send {
    move |progress| {
        mailboxes[usize::from(progress.spool.worker)].send(Mail::Spooled(progress.into()))
    }
}

fn warn_of_damage(event: &DiskEvent) {
    if let DiskEvent::Damaged { group: Some(group), detail } = event {
        tracing::warn!(
            "a replica of {group:?} is damaged and has been stopped; it is kept until a majority \
             holds that shard without it, and is then rebuilt: {detail}"
        );
    }
}

fn worker_config(shared: &Shared, index: u16, memory: usize, is_separating: bool) -> node::Config {
    let config = &shared.config;
    let mut tuning = node::Tuning::default();
    tuning.coordinator.max_reply_bytes = Shares::of(config.memory).largest_reply();
    tuning.coordinator.backup_pages_mib = Shares::of(config.memory).backup_pages() >> 20;
    tuning.coordinator.feed_bytes = Shares::of(config.memory).feed_ahead();
    tuning.shard.evaluator = Some(tallyport_redis::evaluate_script);
    tuning.shard.max_request_memory = Shares::of(config.memory).largest_request();
    tuning.coordinator.max_edited_bytes = Shares::of(config.memory).largest_edits();
    fit_requests(&mut tuning, config.memory, config.threads);
    tuning.placement.dead_timeout = config.dead_after;
    tuning.placement.prefer_availability = config.prefer_availability;
    tuning.placement.splits_automatically = config.splits_automatically;
    tuning.placement.is_separating = is_separating;
    tuning.placement.is_newcomer = newcomer::is_marked(&config.dir);
    node::Config {
        node: shared.address_book.node,
        identity: Identity {
            client: config.advertise.clone(),
            cluster_mode: config.cluster_advertise.clone().unwrap_or_default(),
            peer: config.peer_advertise.clone(),
            zone: config.zone.clone(),
            join: config.join.clone(),
            new_cluster: config.new_cluster.clone(),
            accepts_partial_transactions: config.accepts_partial_transactions,
            release: Release { name: config.release.clone(), speaks: SPEAKS },
            kernel: crate::system::kernel(),
        },
        index,
        workers: config.threads,
        seed: random(),
        wall: wall_time(),
        memory,
        echo_local: false,
        tuning,
    }
}

/// Lowers a worker's number of requests to what its memory holds. A shard's window keeps its part of
/// that number, so that a lost shard cannot take it all.
fn fit_requests(tuning: &mut node::Tuning, memory: usize, workers: u16) {
    let tuning = &mut tuning.coordinator;
    let most = tuning.max_requests.min(Shares::of(memory).small_requests(workers));
    tuning.max_window = tuning.max_window * most / tuning.max_requests;
    tuning.max_requests = most;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tallyport_model::{Blob, GroupId, ReplicaId, disk::DiskCompletion, rows::Row};

    use super::*;

    #[test]
    fn a_thread_that_loads_large_rows_gives_free_memory_back_above_the_watermark() {
        let releases = |high_watermark, row_bytes| {
            let (receiver, count) = (MailboxReceiver::new().unwrap(), AtomicUsize::new(0));
            let release = || _ = count.fetch_add(1, Relaxed);
            let deliver = deliver_to(vec![receiver.mailbox()], high_watermark, release);
            for _ in 0..(8 << 20) / row_bytes {
                let rows = vec![Row { name: "a".into(), value: Blob::new(&vec![0; row_bytes]) }];
                let done = DiskCompletion::Loaded { load: 0, rows };
                deliver(
                    0,
                    vec![DiskEvent::Replica { group: GroupId(0), replica: ReplicaId(1), done }],
                );
            }
            count.load(Relaxed)
        };
        assert_eq!(releases(0, 1 << 20), 2);
        assert_eq!(releases(usize::MAX, 1 << 20), 0);
        assert_eq!(releases(0, 64 << 10), 0);
    }

    #[test]
    fn a_worker_with_little_memory_keeps_fewer_requests() {
        let limits = |mib: usize, workers| {
            let mut tuning = node::Tuning::default();
            fit_requests(&mut tuning, mib << 20, workers);
            (tuning.coordinator.max_requests, tuning.coordinator.max_window)
        };
        assert_eq!(limits(2048, 6), (16_384, 4096));
        assert_eq!([limits(256, 2), limits(2048, 16)], [(6144, 1536); 2]);
    }
}
