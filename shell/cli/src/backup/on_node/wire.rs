//! What a node and the process that does its job say to each other, on a socket.
//!
//! Both are the same program, so this form is never seen by another release.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::unix::net::UnixStream,
};

use serde::{Deserialize, Serialize};
use tallyport_model::{ClusterId, codec, control::ControlResponse};

/// The name under which the program is that process.
pub const PROGRAM: &str = "tallyport-job";

/// The node begins each job with this.
#[derive(Serialize, Deserialize)]
pub struct Assignment<'a> {
    /// The most that the process may allocate.
    pub memory: usize,
    /// Where scratch files go.
    pub directory: &'a [u8],
    /// The command's [order](crate::backup::errands::Order), as it came.
    pub order: &'a [u8],
}

/// What the process says.
#[derive(Serialize, Deserialize)]
pub enum Said<'a> {
    /// It has got so many bytes further, and waits for nothing.
    Progress(usize),
    /// It waits for the bucket to move about so many bytes.
    AwaitsBucket(usize),
    /// An order for a shard, as `ARCHIVE` takes it. The node sends a [`Reply`].
    Asks(ClusterId, &'a [u8]),
    /// The job's result, or a complaint.
    Ended(Result<&'a [u8], &'a str>),
}

/// The responses of the shards, unless none has come.
pub type Reply = Option<Vec<ControlResponse>>;

pub fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let size = codec::encoded_size(message);
    let mut frame = Vec::with_capacity(size_of::<usize>() + size);
    frame.extend(size.to_le_bytes());
    codec::encode_into(message, &mut frame);
    socket.write_all(&frame)
}

/// Returns the next message's bytes, unless there are over `most`.
pub fn receive(mut socket: &UnixStream, most: usize) -> io::Result<Vec<u8>> {
    let mut size = [0; size_of::<usize>()];
    socket.read_exact(&mut size)?;
    let size = usize::from_le_bytes(size);
    if size > most {
        return Err(io::Error::new(ErrorKind::InvalidData, "it has too large a message"));
    }
    let mut message = vec![0; size];
    socket.read_exact(&mut message).map(|()| message)
}
