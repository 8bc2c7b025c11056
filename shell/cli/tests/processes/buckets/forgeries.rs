//! Jobs and files that no command makes, and a library that panics. Only the job may suffer. Each node has 256 MiB.

use base64::{Engine, prelude::BASE64_STANDARD};
use tallyport_backup::{Job, Verify};
use tallyport_model::codec;

use super::{Bucket, URL, allow, cluster_allowing, command, run};
use crate::{
    harness::{Cluster, eventually},
    session::Session,
};

const MIB: usize = 1 << 20;

fn verify(files: Vec<String>) -> Vec<u8> {
    codec::encode(&Job::Verify(0, Verify { files, ..Verify::default() }))
}

/// Gives the node an encoded job, and returns its first answer.
fn begin(session: &mut Session, id: usize, job: &[u8]) -> Result<String, String> {
    let place = (URL, None::<&str>, None::<&str>);
    let order = BASE64_STANDARD.encode([&codec::encode(&(place, Some("1"))), job].concat());
    let parts = Vec::from_iter(order.as_bytes().chunks(MIB));
    let mut command = redis::cmd("TALLYPORT");
    command.arg(("JOB", id, "brief", parts)).query(&mut session.0).map_err(|it| it.to_string())
}

#[track_caller]
fn complaint_about(session: &mut Session, job: &[u8]) -> String {
    begin(session, 1, job).err().unwrap_or_else(|| {
        eventually("its end", || {
            Some(session.send("TALLYPORT JOB 1")).filter(|it| it.starts_with('-'))
        })
    })
}

#[test]
fn no_job_and_no_file_takes_a_node_past_its_memory() {
    let bucket = Bucket::start();
    let cluster = cluster_allowing("s3://backups", &[&bucket]);
    let session = &mut Session::open(cluster.host(0));
    bucket.put("/backups/shop/week-1/huge", vec![0; 100 * MIB]);
    for job in [verify(vec![String::new(); 6_000_000]), verify(vec!["huge".into()])] {
        let complaint = complaint_about(session, &job);
        assert!(complaint.contains("that --memory leaves a job"), "{complaint}");
    }
    assert!(complaint_about(session, &verify(vec!["other".into()])).contains("is missing"));
    assert!(cluster.peak_memory(0) <= 256 * MIB, "{}", cluster.peak_memory(0));
    session.expect("SET a 1", "OK");
}

#[test]
fn a_node_keeps_few_large_jobs_waiting() {
    let bucket = Bucket::start();
    let cluster = cluster_allowing("s3://backups", &[&bucket]);
    let session = &mut Session::open(cluster.host(0));
    bucket.hold_next("GET", "held");
    begin(session, 0, &verify(vec!["held".into()])).unwrap();
    let large = verify(vec!["x".repeat(5 * MIB)]);
    begin(session, 1, &large).unwrap();
    assert!(begin(session, 2, &large).unwrap_err().contains("too large"));
    bucket.release();
}

#[test]
fn a_panic_in_the_s3_library_costs_a_backup_only_time() {
    let bucket = Bucket::start();
    let mut cluster = Cluster::start(1);
    cluster.add_variable(0, "AWS_POOL_IDLE_TIMEOUT=18446744073709551615s");
    let cluster = allow(cluster, "s3://backups", &[&bucket]);
    let session = &mut Session::open(cluster.host(0));
    session.expect("SET a 1", "OK");
    let said = run(command(&bucket, &cluster, &format!("backup --to {URL}")));
    assert!(said.contains("panicked"), "{said}");
    session.expect("GET a", "1");
}
