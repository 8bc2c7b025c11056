//! A client's socket, with buffers on the disk that extend those of the kernel.

use std::io::{self, ErrorKind};

use tallyport_model::coverage;

use crate::{
    Stream,
    spool::{Progress, Spool, Spooler},
};

/// A socket, the input that has been taken from it early, and the output that it has yet to take.
pub struct Wire<S> {
    pub socket: S,
    input: Option<Box<Spool>>,
    output: Option<Box<Spool>>,
    /// The socket's input has ended, behind what has been taken from it.
    has_ended: bool,
    spools: Spools,
}

/// What a wire needs in order to open a spool.
pub struct Spools {
    pub spooler: Spooler,
    pub worker: u16,
    pub key: usize,
}

impl Spools {
    fn open(&self) -> Box<Spool> {
        Box::new(self.spooler.open(self.worker, self.key))
    }
}

impl<S: Stream> Wire<S> {
    pub fn new(socket: S, spools: Spools) -> Wire<S> {
        Wire { socket, input: None, output: None, has_ended: false, spools }
    }

    /// Says where the connection now is. It must have no spool.
    pub fn reseat(&mut self, worker: u16, key: usize) {
        (self.spools.worker, self.spools.key) = (worker, key);
    }

    /// Whether [`Wire::read`] has anything to do.
    pub fn is_readable(&self) -> bool {
        self.input
            .as_ref()
            .map_or(self.has_ended || self.socket.is_readable(), |it| it.is_readable())
    }

    /// Reads at most once. The end of the stream is [`ErrorKind::UnexpectedEof`].
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let Some(input) = &mut self.input else {
            return if self.has_ended {
                Err(ErrorKind::UnexpectedEof.into())
            } else {
                self.socket.read(scratch).inspect_err(|_| self.has_ended = true)
            };
        };
        let count = input.front(scratch.len()).len().min(scratch.len());
        // A client that is still sending would time out if it had to wait until the spool was empty.
        if count > 1 && self.can_spool_input() {
            self.spool_input(&mut scratch[..count / 2])?;
        }
        let input = self.input.as_mut().expect("it was there above");
        scratch[..count].copy_from_slice(&input.front(count)[..count]);
        input.consume(count);
        self.input.take_if(|input| input.is_empty());
        Ok(&scratch[..count])
    }

    /// Whether the client may be waiting for the node to read.
    pub fn is_sending(&self) -> bool {
        self.socket.is_readable() && !self.has_ended
    }

    /// Whether the client is known to have finished sending, even if some of that is unread.
    pub fn has_hung_up(&self) -> bool {
        self.has_ended || self.socket.has_hung_up()
    }

    /// Drops what is spooled, and what one read of the socket brings. Says whether there was any.
    pub fn discard_input(&mut self, scratch: &mut [u8]) -> bool {
        let before = self.socket.received();
        self.has_ended = self.has_ended || self.socket.read(scratch).is_err();
        self.input.take().is_some() || self.socket.received() > before
    }

    /// Whether the socket has been read to its end, so that closing it resets nothing.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn can_spool_input(&self) -> bool {
        self.is_sending() && self.input.as_ref().is_none_or(|input| input.has_room())
    }

    /// Whether no more input can be spooled until some has been read.
    pub fn is_input_full(&self) -> bool {
        self.input.as_ref().is_some_and(|input| input.is_full())
    }

    pub fn has_spooled_input(&self) -> bool {
        self.input.is_some()
    }

    /// Reads the socket at most once, for a later [`Wire::read`] to give.
    pub fn spool_input(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        coverage::reached("connections: input is spooled");
        match self.socket.read(scratch) {
            Ok([]) => {}
            Ok(bytes) => self.input.get_or_insert_with(|| self.spools.open()).push(bytes.to_vec()),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => self.has_ended = true,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn can_spool_output(&self) -> bool {
        self.output.as_ref().is_none_or(|output| output.has_room())
    }

    pub fn has_spooled_output(&self) -> bool {
        self.output.is_some()
    }

    /// Takes output that the socket has not, for [`Wire::send_spooled`] to send.
    pub fn spool_output(&mut self, bytes: Vec<u8>) {
        coverage::reached("connections: output is spooled");
        self.output.get_or_insert_with(|| self.spools.open()).push(bytes);
    }

    /// Sends spooled output, of which it fetches about `most` at a time. Says how much was taken.
    pub fn send_spooled(&mut self, most: usize) -> io::Result<usize> {
        let mut sent = 0;
        while let Some(output) = self.output.as_mut().filter(|_| self.socket.is_writable())
            && let count @ 1.. = self.socket.write(output.front(most))?
        {
            output.consume(count);
            self.output.take_if(|output| output.is_empty());
            sent += count;
        }
        Ok(sent)
    }

    /// Writes once, unless spooled output must go first. The rest must be offered again, unchanged.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.output.is_some() { Ok(0) } else { self.socket.write(bytes) }
    }

    pub fn note_progress(&mut self, progress: Progress) -> io::Result<()> {
        let mut spools = [&mut self.input, &mut self.output].into_iter().flatten();
        spools
            .find(|it| it.is_subject_of(&progress))
            .map_or(Ok(()), |it| it.note_progress(progress))
    }

    /// The memory that holds bytes on their way in or out.
    pub fn buffered_bytes(&self) -> usize {
        let spools = [&self.input, &self.output].into_iter().flatten();
        self.socket.buffered_bytes() + spools.map(|it| it.memory()).sum::<usize>()
    }
}
