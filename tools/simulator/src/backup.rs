//! A continuous backup, taken by the code of `tallyport backup --follow`, while the storms last.
//!
//! Its jobs are run twice now and then, and its command is killed and goes on from the manifest. What it would
//! restore at several moments is given to the [checker](crate::check), which compares that with the true history.

pub mod host;

use std::sync::{Arc, Mutex};

use tallyport_backup::{
    Host, bases,
    catalog::Catalog,
    finish_now,
    format::Manifest,
    replay::{Room, Source},
    take::{self, Overtaken},
};
use tallyport_model::{
    GroupId, SlotMap, Timestamp,
    backup::Lease,
    control::{ControlRequest, ControlResponse, Entry, PinId},
    coverage,
    history::{Position, QueryResult},
    request::{Answer, Request},
    step::UnixMillis,
};

use self::host::{SimulatedHost, Task, broken};
use crate::{
    promise::{Verdict, Violation},
    rng::{Time, millis, seconds},
    run::{Action, Run},
    workload::feed::LONG_RETENTION,
};

/// A backup under way.
pub struct Backup {
    pub host: Arc<SimulatedHost>,
    /// The stored manifest, and how many checkpoints have been made.
    stored: Arc<Mutex<(Manifest, u64)>>,
    /// The present run of the command.
    run: Arc<take::Backup>,
    task: Task<'static, ()>,
    /// How many more times the command may be killed.
    kills: u8,
}

/// What a backup would restore at one timestamp.
pub struct RestoredState {
    pub at: Timestamp,
    pub entries: Vec<Entry>,
    pub retention_cutoff: UnixMillis,
    pub sources: Vec<Source>,
}

impl Backup {
    fn start(
        host: Arc<SimulatedHost>,
        stored: Arc<Mutex<(Manifest, u64)>>,
        manifest: Manifest,
    ) -> Backup {
        host.forget_requests();
        let file = stored.clone();
        let save = Box::new(move |next: &Manifest| {
            next.clone_into(&mut file.lock().unwrap().0);
            Ok(())
        });
        let run = Arc::new(take::Backup::new(manifest, host.bits() as u32, LONG_RETENTION, save));
        let task = Task::new(follow(run.clone(), host.clone(), stored.clone()));
        Backup { host, stored, run, task, kills: 0 }
    }

    /// Runs the command again. It begins afresh if it has no leases, or `starts_over`.
    fn restart(&mut self, slots: SlotMap, starts_over: bool) {
        let manifest = Some(self.manifest()).filter(|it| it.has_begun() && !starts_over);
        let manifest = manifest.unwrap_or_else(|| Manifest::new(self.run.id, None, slots, &[]));
        let kills = self.kills;
        *self = Backup { kills, ..Backup::start(self.host.clone(), self.stored.clone(), manifest) };
    }

    pub fn manifest(&self) -> Manifest {
        self.stored.lock().unwrap().0.clone()
    }

    fn checkpoints(&self) -> u64 {
        self.stored.lock().unwrap().1
    }

    /// The states at the earliest moment, at a random one, and at the latest.
    fn states(&self) -> anyhow::Result<[RestoredState; 3]> {
        let (manifest, host) = (self.manifest(), &*self.host);
        let (catalog, segments) = (Catalog::new(&manifest), manifest.changes.count());
        let copies = || manifest.shards.iter().flatten().map(|it| &it.copy);
        if copies().any(|it| it.copied_at.len() > 1) {
            coverage::reached("backup: a shard is copied at several timestamps");
        }
        let [_, latest] = manifest.checkpoints.expect("one has been awaited");
        let earliest = copies().map(|it| it.newest()).max().unwrap_or_default();
        let mut commits = vec![latest.at];
        for piece in finish_now(catalog.pieces(host, 0..segments))? {
            let parts = host.shelf(manifest.id).read_changes(&piece.extent)?;
            commits.extend(parts.iter().map(|it| it.position.at).filter(|&at| at >= earliest));
        }
        let state = |at| {
            let sources =
                finish_now(bases::sources(host, &catalog, Position::end_of(at), segments))?;
            let mut entries = Vec::new();
            for source in &sources {
                let room = Room::new(host, host.memory());
                let mut all = source.read(host, &room)?;
                while let Some(entry) = all.take()? {
                    entries.push(entry);
                }
            }
            anyhow::Ok(RestoredState {
                at,
                entries,
                retention_cutoff: latest.retention_cutoff,
                sources,
            })
        };
        let between = commits[host.bits() as usize % commits.len()];
        Ok([state(earliest)?, state(between)?, state(latest.at)?])
    }
}

/// What the command's threads do.
async fn follow(
    run: Arc<take::Backup>,
    host: Arc<SimulatedHost>,
    stored: Arc<Mutex<(Manifest, u64)>>,
) -> anyhow::Result<()> {
    let (host, has_begun) = (&*host, run.manifest().has_begun());
    if !has_begun {
        run.begin(host).await?;
    }
    let copy = async |shard| {
        while run.page_request(shard).is_some() {
            run.copy_pages(host, shard).await?;
            run.save(|_| ())?;
        }
        Ok(())
    };
    let shards = run.manifest().shards.len();
    host.each(shards, copy).await?;
    loop {
        run.make_checkpoint(host, None).await?;
        stored.lock().unwrap().1 += 1;
        if run.manifest().needs_base() {
            run.make_base(host).await?;
        }
    }
}

impl Run {
    pub fn new_backup(&mut self) -> Backup {
        let manifest = Manifest::new(self.rng.bits(), None, self.cluster.slots(), &[]);
        let host = Arc::new(SimulatedHost::new(self.rng.bits()));
        Backup { kills: self.rng.pick(&[0, 1, 3]), ..Backup::start(host, Arc::default(), manifest) }
    }

    /// Lets time pass until `end`, while the backup goes on.
    pub fn follow_until(&mut self, backup: &mut Backup, end: Time) -> Verdict {
        while self.cluster.now < end {
            let is_stormy = self.cluster.now < self.storm_until;
            backup.host.repeat_jobs(is_stormy);
            self.take_answers(backup);
            match backup.task.poll() {
                Some(Err(error)) if error.is::<Overtaken>() => {
                    backup.restart(self.cluster.slots(), true)
                }
                Some(result) => result.map_err(broken)?,
                None if is_stormy && backup.kills > 0 && self.rng.chance(0.003) => {
                    coverage::reached("backup: the command is killed");
                    backup.kills -= 1;
                    backup.restart(self.cluster.slots(), false);
                }
                None => self.send_requests(&backup.host),
            }
            self.pass(millis(10).min(end - self.cluster.now))?;
        }
        Ok(())
    }

    fn take_answers(&mut self, backup: &Backup) {
        let now = self.cluster.now;
        for exchange in backup.host.exchanges().values_mut() {
            let answer = exchange.call.and_then(|call| self.cluster.history.calls[call].answer());
            if let Some(answer) = answer.cloned() {
                (exchange.call, exchange.due) =
                    (None, now + millis(self.rng.pick(&[0, 0, 0, 30, 200])));
                if let Answer::Control(mut responses) = answer {
                    let response = responses.pop().expect("one shard was asked");
                    // A pin that is lost, as at an election, makes the next page a later one.
                    if matches!(response, ControlResponse::Page(_)) && self.rng.chance(0.2) {
                        let release = ControlRequest::ReleasePin(PinId::of_backup(backup.run.id));
                        self.send_to_shard(exchange.shard, release);
                    }
                    if let ControlResponse::History(report) = &response
                        && matches!(&report.result, QueryResult::Records { records, .. } if !records.is_empty())
                        && tallyport_model::backup::CHANGES_BYTES.get() < 1 << 10
                    {
                        self.cluster.last_small_piece = now;
                    }
                    exchange.response = Some(response);
                }
            }
            exchange.is_over = exchange.response.is_some() && exchange.due <= now;
        }
    }

    fn send_requests(&mut self, host: &SimulatedHost) {
        let now = self.cluster.now;
        for exchange in host.exchanges().values_mut().filter(|it| it.due <= now) {
            let call = self.send_to_shard(exchange.shard, exchange.request.clone());
            (exchange.call, exchange.due) =
                (call, if call.is_some() { now + seconds(4) } else { now });
        }
    }

    fn send_to_shard(&mut self, shard: usize, control: ControlRequest) -> Option<usize> {
        let request = Request::Control { shard: Some(GroupId(shard as u16)), control };
        let running = self.cluster.running();
        (!running.is_empty()).then(|| self.cluster.request(self.rng.pick(&running), request))
    }

    /// Follows a storm and the checks after it, and then does as [`Run::finish_backup`] does.
    pub fn back_up_one_more_storm(&mut self) -> Result<(Backup, [RestoredState; 3]), Violation> {
        let mut backup = self.new_backup();
        // A split waits until its shard has heard of a checkpoint, which the next one tells it.
        self.await_checkpoint(&mut backup)?;
        self.await_checkpoint(&mut backup)?;
        self.begin_storm();
        if self.cluster.setup.features.splits {
            self.schedule(millis(0), Action::Split);
        }
        self.follow_until(&mut backup, self.storm_until)?;
        self.recover()?;
        self.split_under_shared_keys(&mut backup)?;
        self.is_history_leased = true;
        self.make_last_calls()?;
        // The checkpoint that is under way was chosen before the last commits.
        self.await_checkpoint(&mut backup)?;
        let states = self.finish_backup(&mut backup)?;
        self.judge()?;
        Ok((backup, states))
    }

    pub fn await_checkpoint(&mut self, backup: &mut Backup) -> Verdict {
        let last = backup.checkpoints();
        self.eventually_copied(|run| {
            run.follow_until(backup, run.cluster.now + millis(300))?;
            Ok((last == backup.checkpoints()).then(|| "the backup reaches no checkpoint".into()))
        })
    }

    /// Makes one more checkpoint and ends the leases. Returns the states at the earliest moment, at
    /// a random one, and at the latest.
    pub fn finish_backup(&mut self, backup: &mut Backup) -> Result<[RestoredState; 3], Violation> {
        self.await_checkpoint(backup)?;
        backup.host.forget_requests();
        // The requests in flight must not renew the leases after they have been cut short.
        self.pass(seconds(4))?;
        let control = ControlRequest::Lease(Lease { seconds: 1, ..backup.run.lease(0) });
        let request = Request::Control { shard: None, control };
        self.eventually(|run| {
            let machine = run.rng.pick(&run.cluster.running());
            let answer = run.call(machine, request.clone())?;
            Ok((!matches!(answer, Some(Answer::Control(_)))).then(|| format!("{answer:?}")))
        })?;
        backup.states().map_err(broken)
    }
}
