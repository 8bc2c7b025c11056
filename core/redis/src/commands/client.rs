//! `CLIENT`: this connection's name and modes, and the node's other connections.

use super::{
    command::{Command, Keys, Run::Alone, subcommand},
    connection::printable,
};
use crate::{
    api::Call,
    client::{
        Awaited, Client, ClientsReply,
        listing::{ClientAction, ClientFilter, ClientsCall, ClientsFound},
        modes::Tracking,
    },
    error::{Error, Result, SYNTAX, quote},
    resp::{Arguments, Protocol, integer, is, natural},
};

pub const COMMANDS: &[Command] = &[Command::new("client", -2, Keys::None, Alone(client)).doc(
    "subcommand [argument...]",
    "Names, describes or changes this connection, or the node's others.",
)];

fn client(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, rest) = subcommand(arguments);
    match (&verb[..], rest.len()) {
        (b"id", 0) => client.replies.integer(client.id as i64),
        (b"getname", 0) => {
            client.replies.bulk_or_nil(Some(&*client.name).filter(|name| !name.is_empty()));
        }
        (b"setname", 1) => {
            client.set_name(printable("Client names", &rest[0])?);
            client.replies.ok();
        }
        (b"setinfo", 2) => {
            match &rest[0].to_ascii_lowercase()[..] {
                b"lib-name" => client.library_name = printable("lib-name", &rest[1])?,
                b"lib-ver" => client.library_version = printable("lib-ver", &rest[1])?,
                _ => return Err(format!("ERR Unrecognized option {}", quote(&rest[0])).into()),
            }
            client.replies.ok();
        }
        (b"unordered", 1) if is(&rest[0], "ON") || is(&rest[0], "OFF") => {
            client.is_unordered = is(&rest[0], "ON");
            client.replies.ok();
        }
        (b"priority", 1) if is(&rest[0], "LOW") || is(&rest[0], "NORMAL") => {
            client.has_lowered_priority = is(&rest[0], "LOW");
            client.replies.ok();
        }
        (b"unordered" | b"priority", 1) => return Err(SYNTAX.into()),
        (b"info", 0) => return client.call(Call::Moment, Awaited::ClientInfo),
        (b"list", _) => return list(client, rest),
        (b"kill", 1..) => return kill(client, rest),
        (b"unblock", 1 | 2) => return unblock(client, rest),
        (b"reply", 1) => return reply(client, &rest[0]),
        (b"tracking", 1..) => return tracking(client, rest),
        (b"caching", 1) => return caching(client, &rest[0]),
        (b"getredir", 0) => client.replies.integer(-i64::from(client.modes.tracking.is_none())),
        (
            b"id" | b"getname" | b"setname" | b"setinfo" | b"unordered" | b"priority" | b"info"
            | b"kill" | b"unblock" | b"reply" | b"tracking" | b"caching" | b"getredir",
            _,
        ) => {
            return Err(Error::arity(&format!("client|{}", verb.escape_ascii())));
        }
        _ => return Err(Error::unknown_subcommand("CLIENT", &arguments[0])),
    }
    Ok(())
}

fn list(client: &mut Client, options: Arguments) -> Result {
    let mut filter = ClientFilter::default();
    match options.len() {
        0 => {}
        2 if is(&options[0], "TYPE") => filter_by_type(&options[1], &mut filter)?,
        2.. if is(&options[0], "ID") => {
            let ids = options.skip(1).iter().map(natural).collect::<Option<_>>();
            filter.ids = Some(ids.ok_or("ERR Invalid client ID")?);
        }
        _ => return Err(SYNTAX.into()),
    }
    ask(client, ClientAction::List, filter, ClientsReply::Lines)
}

fn kill(client: &mut Client, options: Arguments) -> Result {
    if options.len() == 1 {
        let filter = ClientFilter { address: Some(options[0].into()), ..ClientFilter::default() };
        return ask(client, ClientAction::Kill, filter, ClientsReply::Status);
    }
    let mut filter = ClientFilter { spared_id: Some(client.id), ..ClientFilter::default() };
    for (name, value) in options.pairs().ok_or(SYNTAX)? {
        match &name.to_ascii_lowercase()[..] {
            b"id" => {
                let id = natural(value).filter(|&id| id > 0);
                filter.ids = Some([id.ok_or("ERR client-id should be greater than 0")?].into());
            }
            b"addr" => filter.address = Some(value.into()),
            b"user" => filter.user = Some(value.into()),
            b"type" => filter_by_type(value, &mut filter)?,
            b"skipme" if is(value, "YES") || is(value, "NO") => {
                filter.spared_id = is(value, "YES").then_some(client.id);
            }
            b"laddr" => return Err("ERR Tallyport does not support the filter LADDR".into()),
            _ => return Err(SYNTAX.into()),
        }
    }
    ask(client, ClientAction::Kill, filter, ClientsReply::Count)
}

fn unblock(client: &mut Client, arguments: Arguments) -> Result {
    let with_error = match arguments.get(1) {
        Some(reason) if is(reason, "ERROR") => true,
        Some(reason) if !is(reason, "TIMEOUT") => {
            return Err("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR".into());
        }
        _ => false,
    };
    let filter = ClientFilter {
        ids: Some([integer(&arguments[0])? as u64].into()),
        ..ClientFilter::default()
    };
    ask(client, ClientAction::Unblock { with_error }, filter, ClientsReply::Count)
}

fn filter_by_type(name: &[u8], filter: &mut ClientFilter) -> Result {
    let known =
        ["normal", "pubsub", "master", "replica", "slave"].into_iter().find(|it| is(name, it));
    filter.kind = Some(known.ok_or_else(|| format!("ERR Unknown client type {}", quote(name)))?);
    Ok(())
}

fn ask(
    client: &mut Client,
    action: ClientAction,
    filter: ClientFilter,
    reply: ClientsReply,
) -> Result {
    client.call(Call::Clients(Box::new(ClientsCall { action, filter })), Awaited::Clients(reply))
}

pub fn reply_with_found(client: &mut Client, reply: ClientsReply, found: ClientsFound) -> Result {
    match reply {
        ClientsReply::Lines => client.replies.verbatim(&found.lines),
        ClientsReply::Count => client.replies.integer(found.count as i64),
        ClientsReply::Status if found.count == 0 => return Err("ERR No such client".into()),
        ClientsReply::Status => client.replies.ok(),
    }
    Ok(())
}

pub fn reply(client: &mut Client, mode: &[u8]) -> Result {
    let is_off = client.replies.is_muted() && client.modes.muted_commands == 0;
    client.modes.muted_commands = match &mode.to_ascii_lowercase()[..] {
        b"skip" if !is_off => 2,
        b"on" | b"off" | b"skip" => 0,
        _ => return Err(SYNTAX.into()),
    };
    if is(mode, "ON") {
        client.replies.unmute()
    } else {
        client.replies.mute()
    }
    client.ok()
}

fn tracking(client: &mut Client, arguments: Arguments) -> Result {
    let mut tracking = Tracking::Always;
    for option in arguments.skip(1).iter() {
        tracking = match (&option.to_ascii_lowercase()[..], tracking) {
            (b"optin", Tracking::OptOut) | (b"optout", Tracking::OptIn) => {
                return Err("ERR You can't use both OPTIN and OPTOUT".into());
            }
            (b"optin", _) => Tracking::OptIn,
            (b"optout", _) => Tracking::OptOut,
            (b"noloop", _) => tracking,
            (b"bcast" | b"prefix" | b"redirect", _) => {
                return Err(format!(
                    "ERR Tallyport does not support tracking with {}",
                    quote(option)
                )
                .into());
            }
            _ => return Err(SYNTAX.into()),
        };
    }
    client.modes.tracking = match &arguments[0].to_ascii_lowercase()[..] {
        b"on" if client.replies.protocol == Protocol::Resp2 => {
            return Err("ERR tracking needs RESP3, so send HELLO 3 first".into());
        }
        b"on" => Some(tracking),
        b"off" => None,
        _ => return Err(SYNTAX.into()),
    };
    client.ok()
}

fn caching(client: &mut Client, choice: &[u8]) -> Result {
    let (mode, names) = match &choice.to_ascii_lowercase()[..] {
        b"yes" => (Tracking::OptIn, ["YES", "OPTIN"]),
        b"no" => (Tracking::OptOut, ["NO", "OPTOUT"]),
        _ => return Err(SYNTAX.into()),
    };
    if client.modes.tracking != Some(mode) {
        let [choice, mode] = names;
        return Err(format!(
            "ERR CLIENT CACHING {choice} is only valid when tracking is enabled in {mode} mode."
        )
        .into());
    }
    client.modes.has_opted_in = true;
    client.ok()
}
