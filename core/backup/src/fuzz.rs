//! Forged files and jobs, whose checksums are right. Their readers may fail, but must not panic or allocate much.
//!
//! `SEEDS=100000 cargo test --profile quick -p tallyport-backup fuzz` is a longer run.

use std::{
    alloc::System,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use fastrand::Rng;
use tallyport_model::{
    SlotMap, Threshold, Timestamp,
    backup::standby::{self, Mark, RestoreReport, StandbyOrder, StandbyState},
    codec,
    control::{ControlRequest, ControlResponse, RestorePhase},
    history::Position,
};

use crate::{
    Done, Host, Job, Site, Verify, bases,
    catalog::Catalog,
    changes::Piece,
    files::{Checked, Files, Shelf},
    fill::Fill,
    finish_now,
    format::{CHANGES, Manifest},
    in_memory::{MemoryFiles, Offline},
    stage::{Follower, Round},
    take::Backup,
    tests::random_backup,
};

/// An allocation beyond this aborts the crate's tests.
#[global_allocator]
static MEMORY: cap::Cap<System> = cap::Cap::new(System, 1 << 30);

const FORGERIES_PER_BACKUP: usize = 40;
/// A job is given up after so many steps.
const STEPS: u64 = 20_000;

/// Changes a few bytes. Most numbers that it writes are at the edge of some type.
fn garble(bytes: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.usize(1..4) {
        // A file begins with what decides most.
        let reach = if rng.u8(..3) == 0 { bytes.len().min(30) } else { bytes.len() };
        let at = rng.usize(..=reach);
        let number = bytes[at..].iter().position(|&it| it < 0x80).map_or(0, |it| it + 1);
        let edge =
            (u128::MAX >> [0, 1, 64, 65, 88, 96, 97, 112, 120][rng.usize(..9)]) - rng.u128(..2);
        let (replaced, new) = match rng.u8(..8) {
            0..3 => (number, codec::encode(&edge)),
            3..5 => (number, vec![rng.u8(..4)]),
            5 => (number.min(1), vec![rng.u8(..)]),
            6 => (rng.usize(..=(bytes.len() - at).min(40)), Vec::new()),
            _ => (0, bytes[rng.usize(..=at)..at].to_vec()),
        };
        bytes.splice(at..at + replaced, new);
    }
    bytes
}

/// A host whose shards accept everything. It notes the jobs that it is given.
#[derive(Default)]
struct Credulous {
    files: MemoryFiles,
    steps: AtomicU64,
    jobs: Mutex<Vec<Job>>,
}

impl Credulous {
    fn with_files_of(other: &MemoryFiles) -> Credulous {
        let host = Credulous::default();
        host.files.all().clone_from(&other.all());
        host
    }

    fn shelf(&self) -> Shelf<'_> {
        Shelf { files: &self.files, id: 0 }
    }

    /// Does all that checking, restoring, following and continuing a backup do with its files.
    fn read_all(&self, manifest: &Manifest) -> [Result<()>; 4] {
        let (catalog, segments) = (Catalog::new(manifest), 0..manifest.changes.count());
        let (slots, at) = (SlotMap::after(2, Vec::new()).unwrap(), Timestamp(u64::MAX));
        let check = async {
            let pieces = catalog.pieces(self, segments.clone()).await?;
            let pieces = Vec::from_iter(pieces.into_iter().map(|it| it.extent));
            let files = manifest.changes.names(CHANGES);
            self.run(0, Job::Verify(0, Verify { files, pieces: pieces.clone() })).await?;
            pieces.iter().try_for_each(|it| self.shelf().read_changes(it).map(drop))
        };
        let restore = async {
            for source in bases::sources(self, &catalog, Position::end_of(at), segments.end).await?
            {
                source.bytes();
                let fill = Fill { restore: 0, slots: slots.clone(), source, memory: 2000 };
                self.run(0, Job::Fill(fill)).await?;
            }
            Ok(())
        };
        let (follower, from) = (Follower { id: 0, epoch: 1 }, Mark::default());
        let round = Round { follower, from, to: Mark { at, ..from }, segments: segments.clone() };
        let run = Backup::new(manifest.clone(), 0, 0, Box::new(|_| Ok(())));
        [
            finish_now(check),
            finish_now(restore),
            finish_now(round.stage(self, &catalog, (&slots, &[0, 1]))),
            finish_now(run.make_base(self)),
        ]
    }

    /// Garbles a file or a piece, and mends its checksum.
    fn forge_file(&self, rng: &mut Rng) {
        let names = Vec::from_iter(self.files.all().keys().cloned());
        let kind = ["base", CHANGES, "layer", "pack", "shard"][rng.usize(..5)];
        let prefix = if kind == "pack" { CHANGES } else { kind };
        let names = Vec::from_iter(names.iter().filter(|it| it.starts_with(prefix)));
        let Some(name) = rng.choice(names) else { return };
        let file = self.files.all().remove(name).unwrap();
        let body = &file[Checked::HEADER..];
        let body = match codec::decode::<Vec<Piece>>(body).as_deref() {
            Ok([Piece { shard, extent, summary }]) if kind == "pack" => {
                let parts = codec::encode(&self.shelf().read_changes(extent).unwrap());
                let loose = codec::decode(&codec::encode(&(shard, summary, garble(&parts, rng))));
                codec::encode(&self.shelf().write_pack(u64::MAX, vec![loose.unwrap()]).unwrap())
            }
            _ => garble(body, rng),
        };
        self.shelf().write_body(name, &body).unwrap();
    }
}

impl Site for Credulous {
    fn files(&self) -> &dyn Files {
        &self.files
    }

    fn scratch(&self, _: usize) -> Box<dyn Files> {
        Box::<MemoryFiles>::default()
    }

    fn random(&self) -> u64 {
        (1 << 32) + self.steps.fetch_add(1, Relaxed)
    }

    fn note_progress(&self, _: usize) -> Result<()> {
        ensure!(self.steps.fetch_add(1, Relaxed) < STEPS, "it has been given up");
        Ok(())
    }

    async fn send(&self, _: usize, request: &ControlRequest) -> Result<ControlResponse> {
        self.note_progress(0)?;
        let ControlRequest::Restore(id, phase) = request else { return Ok(ControlResponse::Lost) };
        let mut report = RestoreReport { id: Some(*id), is_shut: true, ..Default::default() };
        match phase {
            RestorePhase::Report => {}
            RestorePhase::Standby(StandbyOrder::Stage(chunk)) => {
                let (epoch, to, chunks) = (chunk.epoch, chunk.to, chunk.number.saturating_add(1));
                let round = Some(standby::Round { epoch, to, chunks, is_whole: true, next: None });
                report.notes.standby =
                    Some(StandbyState { epoch, cycles: 0, applied: chunk.from, round });
            }
            _ => return Ok(ControlResponse::Done),
        }
        Ok(ControlResponse::Restoring(report.into()))
    }

    async fn send_paced(
        &self,
        shard: usize,
        mut request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        self.send(shard, &request(None)).await
    }
}

impl Host for Credulous {
    async fn each<T: Send>(
        &self,
        count: usize,
        work: impl AsyncFn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        (0..count).map(|it| finish_now(work(it))).collect()
    }

    async fn run(&self, _: usize, job: Job) -> Result<Done> {
        self.jobs.lock().unwrap().push(job.clone());
        job.run(self).await
    }

    fn group(&self, shards: &[usize]) -> Vec<Vec<usize>> {
        vec![shards.into()]
    }
}

/// Has `forge` try each of many backups, with its jobs, several times. It says whether its forgery was accepted.
fn fuzz(forge: impl Fn(&Credulous, &Manifest, &[Job], &mut Rng) -> bool) {
    let seeds = std::env::var("SEEDS").map_or(150, |seeds| seeds.parse().expect("a number"));
    let (mut failed, mut verdicts) = (Vec::new(), [0; 2]);
    for seed in 0..seeds {
        let (source, rng) = (Offline::default(), &mut Rng::with_seed(seed));
        Threshold::shrink(rng.u64(..));
        let (manifest, _) = random_backup(&source, rng);
        let host = Credulous::with_files_of(&source.files);
        host.read_all(&manifest).into_iter().for_each(Result::unwrap);
        let jobs = host.jobs.into_inner().unwrap();
        for _ in 0..FORGERIES_PER_BACKUP {
            let host = Credulous::with_files_of(&source.files);
            match catch_unwind(AssertUnwindSafe(|| forge(&host, &manifest, &jobs, rng))) {
                Ok(is_accepted) => verdicts[usize::from(is_accepted)] += 1,
                Err(_) => failed.push(seed),
            }
        }
    }
    assert_eq!(failed, [], "these seeds panic");
    assert!(verdicts.iter().all(|&it| it > seeds), "{verdicts:?} are refused and accepted");
}

#[test]
fn no_forged_file_causes_a_panic() {
    fuzz(|host, manifest, _, rng| {
        host.forge_file(rng);
        host.read_all(manifest).iter().all(Result::is_ok)
    });
}

#[test]
fn no_forged_job_causes_a_panic() {
    fuzz(|host, _, jobs, rng| {
        let job = codec::encode(&jobs[rng.usize(..jobs.len())]);
        let forged = (0..100).find_map(|_| codec::decode::<Job>(&garble(&job, rng)).ok());
        forged.is_some_and(|job| finish_now(job.run(host)).is_ok())
    });
}
