//! `drop`: everyone buys from the same 200 stock counters at once.
//!
//! Every coin is in a wallet, in the fee account, or was paid for a unit that has left its counter.
//! Each item bought is named `PRODUCT:COINS_PAID:TOKEN`, which lets the audit account for every unit
//! that left a counter and every coin that left a wallet.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use smallvec::SmallVec;

use super::{
    Call, Economy, Lane, Pace, Purse, STARTING_COINS, Verdict, balance, popularity::Popularity,
};
use crate::{
    args::Options,
    dataset::Dataset,
    findings::{Findings, Promises},
    record::Serials,
    tag::Tag,
    wire::{Cluster, Command, Ending, Kind, Reply, Word, number, parse},
};

const BUYER: u8 = b'b';
const PRODUCT: u8 = b'k';
const FEE_ACCOUNT: Tag = Tag::new(b'h', 0);

const PRODUCTS: u32 = 200;
const PRICE: i64 = 3;
const FEE: i64 = 1;

pub struct ItemDrop {
    dataset: Dataset,
    products: Popularity,
    numbered: bool,
    fee: i64,
    basket: usize,
}

/// The products in a purchase. Its first clauses guard their stock, in this order.
type Basket = SmallVec<[Tag; 2]>;

impl Economy for ItemDrop {
    type Job = Basket;
    const PLAYERS: u32 = 200_000;
    const PACE: Pace = Pace::open_loop(0);

    fn new(dataset: Dataset, options: &Options) -> ItemDrop {
        ItemDrop {
            dataset,
            products: Popularity::new(PRODUCT, PRODUCTS, if options.even { 0.0 } else { 1.0 }),
            numbered: options.numbered,
            fee: if options.fee { FEE } else { 0 },
            basket: options.bundle.map_or(1, usize::from),
        }
    }

    fn accounts(&self) -> impl Iterator<Item = Tag> + Send {
        Tag::all(BUYER, self.dataset.players)
            .chain(Tag::all(PRODUCT, PRODUCTS))
            .chain([FEE_ACCOUNT])
    }

    fn endow(&self, account: Tag, _: u32, command: &mut Command) {
        let purse = self.purse(account);
        command.push(&[b"SET", &purse.key, &number(purse.loaded)]);
    }

    fn purses(&self) -> impl Iterator<Item = Purse> + Send {
        self.accounts().map(|account| self.purse(account))
    }

    fn transaction(&self, lane: &mut Lane) -> Call<Basket> {
        let buyer = Tag::new(BUYER, lane.rng.random_range(0..self.dataset.players));
        let basket = Basket::from_slice(&self.products.draw_distinct(self.basket, &mut lane.rng));
        let mut call = Call::transaction(lane, buyer, basket.clone());
        for &product in &basket {
            call.clause(&[b"IF", &stock_key(product), b"GE", b"1"]);
        }
        call.charge(buyer, PRICE * basket.len() as i64 + self.fee);
        for (nth, &product) in basket.iter().enumerate() {
            call.clause(&[b"ADD", &stock_key(product), b"-1"]);
            if self.numbered {
                call.clause(&[b"GET", &stock_key(product)]);
            }
            let name = item_name(product, PRICE + if nth == 0 { self.fee } else { 0 });
            call.clause(&[b"HSET", &buyer.inventory(), &name, &lane.rng.random::<[u8; 48]>()]);
        }
        if self.fee > 0 {
            call.pay(FEE_ACCOUNT, self.fee);
        }
        call
    }

    fn read(&self, _: &mut Lane, _: u32) -> Call<Basket> {
        unreachable!("the drop's pace has no reads")
    }

    fn judge(&self, basket: Basket, mut reply: Reply, _: &mut Lane) -> Result<Verdict<Basket>> {
        let hot = basket.contains(&self.products.hottest());
        match reply.ending()? {
            Ending::Committed { values } => {
                let expected = if self.numbered { basket.len() } else { 0 };
                ensure!(values == expected, "a purchase read {values} values, not {expected}");
                let mut serials = Serials::new();
                for product in &basket[..values] {
                    let serial = reply.integer().context("a serial number")?;
                    ensure!(serial < self.dataset.stock, "{product} has no serial number {serial}");
                    serials.push((product.number, serial));
                }
                Ok(Verdict::Committed { hot, serials })
            }
            Ending::Guard { clause } => Ok(match basket.get(clause.wrapping_sub(1)) {
                Some(product) => Verdict::SoldOut { product: product.number, hot },
                None => Verdict::Aborted,
            }),
        }
    }

    fn audit(&self, cluster: &Cluster, promises: Promises, findings: &mut Findings) {
        match self.stock_left(cluster) {
            Ok(left) => {
                findings.add("stock", self.account_for_stock(cluster, &left, &promises));
                findings.add("serials", compare_serials(promises.serials, &left));
            }
            Err(error) => findings.add("stock", Err(error)),
        }
    }
}

impl ItemDrop {
    fn purse(&self, account: Tag) -> Purse {
        match account.family {
            BUYER => Purse::wallet(account, STARTING_COINS),
            PRODUCT => Purse {
                key: stock_key(account),
                loaded: self.dataset.stock.into(),
                price: Some(PRICE),
            },
            _ => Purse::wallet(account, 0),
        }
    }

    fn stock_left(&self, cluster: &Cluster) -> Result<Vec<i64>> {
        read_counters(cluster, "reading stock", PRODUCTS, |nth| stock_key(Tag::new(PRODUCT, nth)))
    }

    fn account_for_stock(
        &self,
        cluster: &Cluster,
        left: &[i64],
        promises: &Promises,
    ) -> Result<String> {
        let buyers = self.dataset.players;
        let wallets =
            read_counters(cluster, "reading wallets", buyers, |nth| Tag::new(BUYER, nth).wallet())?;
        let held: Vec<AtomicI64> = left.iter().map(|_| AtomicI64::new(0)).collect();
        let ask = |buyer: &Tag| Command::new(&[b"HGETALL", &buyer.inventory()]);
        cluster.sweep(
            "reading inventories",
            Kind::Read,
            Tag::all(BUYER, buyers),
            ask,
            |buyer, mut reply| {
                let mut worth = 0;
                for _ in 0..reply.array()? / 2 {
                    let (mut name, _) =
                        (reply.value()?.split(|&byte| byte == b':'), reply.value()?);
                    let product: usize = parse(name.next().unwrap_or_default())?;
                    held.get(product).context("an item of no known product")?.fetch_add(1, Relaxed);
                    worth += parse::<i64>(name.next().unwrap_or_default())?;
                }
                let spent = STARTING_COINS - wallets[buyer.number as usize];
                ensure!(
                    spent == worth,
                    "{buyer} spent {spent} coins, and has items that cost {worth}"
                );
                Ok(())
            },
        )?;

        let mut total = 0;
        for ((product, &left), held) in Tag::all(PRODUCT, PRODUCTS).zip(left).zip(held) {
            let (sold, held) = (i64::from(self.dataset.stock) - left, held.into_inner());
            ensure!(sold == held, "{product} sold {sold} units, and buyers hold {held}");
            let said_sold_out = promises.sold_out.contains(&product.number);
            ensure!(
                left == 0 || !said_sold_out,
                "{product} was said to be sold out, and has {left} left"
            );
            total += sold;
        }
        let sold_out = left.iter().filter(|&&left| left == 0).count();
        Ok(format!(
            "each of {total} units sold is paid for and with its buyer; {sold_out} products sold out"
        ))
    }
}

/// A serial number is the stock that its purchase left, so each occurs once and none is below today's.
fn compare_serials(mut serials: Vec<(u32, u32)>, left: &[i64]) -> Result<String> {
    serials.sort_unstable();
    let mut previous = None;
    for &(product, serial) in &serials {
        let name = Tag::new(PRODUCT, product);
        ensure!(
            previous != Some((product, serial)),
            "{name} gave out serial number {serial} twice"
        );
        let unsold = i64::from(serial) < left[product as usize];
        ensure!(!unsold, "{name} gave out serial number {serial}, which is still in stock");
        previous = Some((product, serial));
    }
    Ok(format!("each of {} was given out once", serials.len()))
}

fn read_counters(
    cluster: &Cluster,
    title: &str,
    count: u32,
    key: impl Fn(u32) -> Word + Sync,
) -> Result<Vec<i64>> {
    let counters: Vec<AtomicI64> = (0..count).map(|_| AtomicI64::new(0)).collect();
    let ask = |&nth: &u32| Command::new(&[b"GET", &key(nth)]);
    cluster.sweep(title, Kind::Read, 0..count, ask, |nth, mut reply| {
        let value = balance(&mut reply).with_context(|| key(nth).escape_ascii().to_string())?;
        counters[nth as usize].store(value, Relaxed);
        Ok(())
    })?;
    Ok(counters.into_iter().map(AtomicI64::into_inner).collect())
}

fn stock_key(product: Tag) -> Word {
    product.key("stock")
}

/// The token is not from the seed: a run that repeats another's traffic must not overwrite its items.
fn item_name(product: Tag, paid: i64) -> Word {
    let mut name = number(product.number);
    for part in [number(paid), number(rand::random::<u64>())] {
        name.push(b':');
        name.extend_from_slice(&part);
    }
    name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_serial_number_given_twice_or_still_in_stock_is_caught() {
        assert!(compare_serials(vec![(0, 9), (1, 9), (0, 8)], &[8, 9]).is_ok());
        assert!(compare_serials(vec![(0, 9), (1, 9), (0, 9)], &[8, 9]).is_err());
        assert!(compare_serials(vec![(0, 9), (0, 7)], &[8, 9]).is_err());
    }
}
