//! The trades and reads of `peak`.

use std::{collections::VecDeque, io::Write};

const ITEMS: usize = 40;
/// A player who is busy is still picked once in this many times.
const BUSY_ODDS: u8 = 32;

/// A command, and the player by whose slot a client would route it.
pub type Command = (usize, String);

pub struct Economy {
    random: fastrand::Rng,
    inventories: Vec<VecDeque<usize>>,
    /// How many trades have been made, and for each player, the count until which it is busy.
    trades: usize,
    busy_until: Vec<usize>,
    /// For how many trades a player is busy. A fleet has far more players than can be endowed here, so
    /// its requests seldom meet. Passing over the busy ones has the same effect.
    busy_for: usize,
}

impl Economy {
    pub fn new(players: usize, busy_for: usize) -> Economy {
        let inventories = (0..players).map(|it| (it * ITEMS..(it + 1) * ITEMS).collect()).collect();
        let (random, busy_until) = (fastrand::Rng::with_seed(1), vec![0; players]);
        Economy { random, inventories, trades: 0, busy_until, busy_for }
    }

    /// By Zipf's law, with an exponent of 0.6.
    fn player(&mut self) -> usize {
        loop {
            let player = (self.random.f64().powf(2.5) * self.inventories.len() as f64) as usize;
            let is_busy = self.busy_until[player] > self.trades;
            if !is_busy || player > self.busy_for && self.random.u8(..BUSY_ODDS) == 0 {
                return player;
            }
        }
    }

    pub fn trade(&mut self) -> Command {
        let mut pair = [self.player(), self.player()];
        pair.sort_by_key(|&player| self.inventories[player].len());
        let ([buyer, seller], serial) = (pair, self.random.u64(..1 << 48));
        let mut trade = format!("TXN {{p{buyer}}}01a3185c-5000-7000-8000-{serial:012x}");
        let mut payees = vec![seller];
        if self.random.u8(..4) == 0 {
            payees.extend((0..self.random.u8(1..7)).map(|_| self.player()));
        } else if let Some(item) = self.inventories[seller].pop_front() {
            self.inventories[buyer].push_back(item);
            trade += &format!(" HIF inv:{{p{seller}}} {item} EXISTS HDEL inv:{{p{seller}}} {item}");
            trade += &format!(" HSET inv:{{p{buyer}}} {item} {item:048}");
        }
        self.trades += 1;
        for &player in payees.iter().chain([&buyer]) {
            self.busy_until[player] = self.trades + self.busy_for;
        }
        let cost = payees.len();
        trade += &format!(" IF wallet:{{p{buyer}}} GE {cost} ADD wallet:{{p{buyer}}} -{cost}");
        let pay = |trade, payee| trade + &*format!(" ADD wallet:{{p{payee}}} 1");
        (buyer, payees.iter().fold(trade, pay))
    }

    /// A trade that also indexes a price, raises a leaderboard and leaves an event.
    pub fn sale(&mut self) -> Command {
        let ((buyer, trade), item) = (self.trade(), self.random.usize(..self.inventories.len()));
        let (price, seller) = (self.random.u16(..), self.player());
        let clauses = format!("ZADD prices {price} {item} ZINCRBY sellers {price} p{seller}");
        (buyer, format!("{trade} {clauses} RPUSH events {item}:{price}:{buyer}:{seller}"))
    }

    pub fn read(&mut self) -> Command {
        let (kind, player) = (self.random.u8(..10), self.player());
        let command = match kind {
            0..6 => format!("GET wallet:{{p{player}}}"),
            6..8 => format!("HGETALL inv:{{p{player}}}"),
            8 => format!("GET filler:{{p{player}}}"),
            _ => (1..4).fold(format!("MGET wallet:{{p{player}}}"), |it, _| {
                format!("{it} wallet:{{p{}}}", self.player())
            }),
        };
        (player, command)
    }

    pub fn endowment(&self, player: usize) -> String {
        let tag = format!("{{p{player}}}");
        let start = format!("TXN {tag} SET wallet:{tag} 1000000 SET filler:{tag} {player:02048}");
        let items = self.inventories[player].iter();
        items.fold(start, |all, item| all + &format!(" HSET inv:{tag} {item} {item:048}"))
    }
}

pub fn resp(commands: impl IntoIterator<Item = String>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for command in commands {
        let words = Vec::from_iter(["ASYNC", "1234"].into_iter().chain(command.split(' ')));
        write!(bytes, "*{}\r\n", words.len()).unwrap();
        words.iter().for_each(|word| write!(bytes, "${}\r\n{word}\r\n", word.len()).unwrap());
    }
    bytes
}
