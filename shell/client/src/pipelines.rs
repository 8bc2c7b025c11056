//! Many commands in one round trip.

use std::{cell::RefCell, slice};

use redis::{Connection, Pipeline, RedisError, RedisResult, Value};

use crate::{
    Client, Error,
    client::{refusal, refuse_if_stateful},
};

/// Sends a pipeline's commands, and returns the reply or the error of each. Unlike
/// [`Pipeline::query`], it gives up at the first timeout, after which the connection must be dropped.
///
/// A pipeline that is [atomic](Pipeline::atomic) is sent as one block, which fails as a whole.
pub fn exchange(connection: &mut Connection, commands: &Pipeline) -> RedisResult<Vec<Value>> {
    let exchange = if commands.is_transaction() { exchange_block } else { exchange_packed };
    exchange(connection, &commands.get_packed_pipeline(), commands.len())
}

/// Sends a block that has so many commands between `MULTI` and `EXEC`, and returns their replies.
fn exchange_block(
    connection: &mut Connection,
    bytes: &[u8],
    count: usize,
) -> RedisResult<Vec<Value>> {
    let mut replies = exchange_packed(connection, bytes, count + 2)?;
    // If a command was refused as it was queued, `EXEC` does not say why.
    errors(&replies).next().map_or(Ok(()), Err)?;
    match replies.pop() {
        Some(Value::Array(values)) => Ok(values),
        _ => {
            let why = "a watched key had been written, so the block had no effect";
            Err(redis::make_extension_error("EXECABORT".into(), Some(why.into())))
        }
    }
}

fn exchange_packed(
    connection: &mut Connection,
    bytes: &[u8],
    count: usize,
) -> RedisResult<Vec<Value>> {
    if count > 0 {
        connection.send_packed_command(bytes)?;
    }
    (0..count).map(|_| connection.recv_response()).collect()
}

fn packed<'a>(commands: impl Iterator<Item = &'a redis::Cmd>) -> Vec<u8> {
    let mut bytes = Vec::new();
    commands.for_each(|command| command.write_packed_command(&mut bytes));
    bytes
}

impl Client {
    /// Sends commands that are harmless to repeat, until every answer is final. A command's own
    /// error takes its place among the replies, unless the user or its rights are at fault, or the
    /// pipeline is atomic.
    pub fn insist_on_all(&mut self, commands: &Pipeline) -> Result<Vec<Value>, Error> {
        commands.cmd_iter().try_for_each(refuse_if_stateful)?;
        if commands.is_transaction() {
            return self.send_until_final(&|it| exchange(it, commands).map(Value::Array));
        }
        // A resend begins at the first command that has no final reply, so that a pipeline may be longer
        // than a node will serve at once.
        let settled = RefCell::new(Vec::new());
        let send_rest = |connection: &mut Connection| {
            let settled = &mut *settled.borrow_mut();
            let rest = packed(commands.cmd_iter().skip(settled.len()));
            for reply in exchange_packed(connection, &rest, commands.len() - settled.len())? {
                let is_open = |it: &RedisError| refusal(it).is_none_or(|it| it.is_lockout());
                errors(slice::from_ref(&reply)).find(is_open).map_or(Ok(()), Err)?;
                settled.push(reply);
            }
            Ok(Value::Array(std::mem::take(settled)))
        };
        loop {
            let before = settled.borrow().len();
            match self.send_until_final(&send_rest) {
                // The timeout counts only while no command is answered.
                Err(Error::Unsettled { .. }) if settled.borrow().len() > before => {}
                result => return result,
            }
        }
    }

    /// Runs commands as one `MULTI` block under an ID, and so exactly once. Returns their replies.
    pub fn run_block(&mut self, id: &str, commands: &Pipeline) -> Result<Vec<Value>, Error> {
        commands.cmd_iter().try_for_each(refuse_if_stateful)?;
        let (multi, mut txid, exec) = (redis::cmd("MULTI"), redis::cmd("TXID"), redis::cmd("EXEC"));
        txid.arg(id);
        let bytes = packed([&multi, &txid].into_iter().chain(commands.cmd_iter()).chain([&exec]));
        let replies: Vec<Value> = self.send_until_final(&|connection| {
            exchange_block(connection, &bytes, commands.len() + 1).map(Value::Array)
        })?;
        Ok(replies.into_iter().skip(1).collect())
    }
}

fn errors(replies: &[Value]) -> impl Iterator<Item = RedisError> {
    replies.iter().filter_map(|reply| match reply {
        Value::ServerError(error) => Some(error.clone().into()),
        _ => None,
    })
}
