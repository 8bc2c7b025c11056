//! What the server adds to a worker's [table of connections](tallyport_connections).

pub mod console_requests;
pub mod sockets;
pub mod spooler;
pub mod timing;
