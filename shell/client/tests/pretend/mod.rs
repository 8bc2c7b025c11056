//! What the pretend nodes of several tests share.

use std::{
    io::{Read, Result, Write},
    net::TcpStream,
};

/// Reads the next request and returns its size. A question about the node's cluster is answered here.
pub fn next_request(mut stream: &TcpStream) -> Result<usize> {
    let mut request = [0; 1024];
    let size = stream.read(&mut request)?;
    if !request.starts_with(b"*2\r\n$4\r\nINFO\r\n") {
        return Ok(size);
    }
    stream.write_all(b"$12\r\ncluster_id:1\r\n")?;
    next_request(stream)
}
