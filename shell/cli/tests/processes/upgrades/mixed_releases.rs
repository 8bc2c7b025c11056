//! An upgrade that is done in the wrong order is refused, and leaves the way back open.

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
};

use tallyport_model::{GroupId, backup, codec, control::ControlRequest};

use super::{
    FORMAT_11,
    fixture::Fixture,
    migration::{FORMAT, data_files, format_of, set_format},
};
use crate::{
    harness::{Cluster, Process, archive, eventually, fails, tallyport},
    session::Session,
};

#[test]
fn a_node_refuses_the_orders_of_a_command_that_names_no_format_or_another() {
    let cluster = Cluster::start(1);
    let mut session = Session::open(cluster.host(0));
    let order = codec::encode(&(None::<GroupId>, ControlRequest::Retain(None)));
    eventually("an answer", || archive().arg(&order).exec(&mut session.0).ok());
    for format in [None, Some(backup::FORMAT - 1), Some(backup::FORMAT + 1)] {
        let mut command = redis::cmd("ARCHIVE");
        let refusal = command.arg(format.map(|it| ("FORMAT", it))).arg(&order).exec(&mut session.0);
        assert!(refusal.unwrap_err().to_string().contains("cannot share a backup"));
    }
}

#[test]
fn a_backup_of_an_earlier_format_is_not_continued_so_its_release_can_still_restore_it() {
    let mut fixture = Fixture::unpack(FORMAT_11, "stopped");
    fixture.start();
    let manifest = || fs::read(fixture.path("backups/followed/manifest.json")).unwrap();
    let (before, log) = (manifest(), fixture.path("follower.log"));
    let mut command = fixture.as_admin("backup --to backups/followed --follow");
    command.current_dir(fixture.path(""));
    let _follower = Process::start(command, &log);
    eventually("a refusal", || {
        assert!(manifest() == before, "the manifest was rewritten");
        fs::read_to_string(&log).unwrap().contains("keep it as the way back").then_some(())
    });
}

#[test]
fn a_node_leaves_its_directory_alone_until_its_peers_of_an_earlier_release_have_stopped() {
    /// The header with which 46479ff47 begins its refusal of a greeting.
    const REFUSAL: [u8; 24] = *b"TP\x13\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
    let mut cluster = Cluster::start(1);
    cluster.add_node();
    cluster.await_status("a second member", |it| it["nodes"].as_array().unwrap().len() == 2);
    let address = cluster.host(1).replace("127.0.0.1", "127.0.0.2");
    cluster.await_calm();
    cluster.stop(0);
    cluster.stop(1);
    let dir = cluster.path("node1");
    set_format(&dir, FORMAT - 1);
    let before = data_files(&dir);

    assert!(
        fails(tallyport(&format!("salvage --dir {}", dir.display()))).contains("earlier release")
    );
    // The first node's --join names only itself.
    let peer = TcpListener::bind(&address).unwrap();
    cluster.restart(0);
    peer.set_nonblocking(true).unwrap();
    for _ in 0..4 {
        let (mut connection, _) = eventually("a greeting", || {
            assert!(format_of(&dir) == FORMAT - 1 && data_files(&dir) == before, "it has migrated");
            peer.accept().ok()
        });
        assert!(connection.read(&mut [0; 1024]).unwrap() > 0);
        connection.write_all(&REFUSAL).unwrap();
    }
    drop(peer);
    cluster.restart(1);
    cluster.await_calm();
    assert_eq!(format_of(&dir), FORMAT);
}
