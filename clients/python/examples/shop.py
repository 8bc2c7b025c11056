"""A game's shop: a trade between players, a market, and a limited drop.

    tallyport dev &
    python clients/python/examples/shop.py 127.0.0.1:6379 127.0.0.1:6380 127.0.0.1:6381

Each action is one transaction, so no crash or race can make a coin or an item vanish or double.
A player's keys share a hash tag, and so a shard. Two players are usually on different shards.
The program takes its credentials, and its hosts if none is given, from the `tallyport` command's variables, such as TALLYPORT_TLS_CA.
"""

import secrets
import sys
from concurrent.futures import ThreadPoolExecutor

from tallyport import Client, Outcome, Transaction, environment

FEE_PERCENT = 5


def check_price(price: int) -> None:
    """No guard can do this: every wallet has at least -30, and a payment of -30 is a theft."""
    if type(price) is not int or price <= 0:
        raise ValueError(f"a price is a positive whole number, and {price!r} is not")


class Shop:
    def __init__(self, client: Client, realm: str):
        self.client, self.realm = client, realm
        self.treasury = f"{realm}:treasury"

    def wallet(self, player: str) -> str:
        return f"{self.realm}:wallet:{{{player}}}"

    def inventory(self, player: str) -> str:
        return f"{self.realm}:inventory:{{{player}}}"

    def listings(self, seller: str) -> str:
        return f"{self.realm}:listings:{{{seller}}}"

    def welcome(self, player: str, coins: int, items: list[str]) -> Outcome:
        """The guard makes it happen once, even if this whole program runs again.

        One fixed ID would not do: if OUTCOME fenced it, the gift could never be given.
        """
        welcomed = f"{self.realm}:welcomed:{{{player}}}"
        gift = Transaction.near(welcomed).require(welcomed, "absent").set(welcomed, 1).add(self.wallet(player), coins)
        for item in items:
            gift = gift.hadd(self.inventory(player), item, 1)
        return self.client.run(gift)

    def paying(self, buyer: str, price: int) -> Transaction:
        check_price(price)
        wallet = self.wallet(buyer)
        return Transaction.near(wallet).require(wallet, ">=", price).add(wallet, -price)

    def trade(self, buyer: str, seller: str, item: str, price: int) -> Outcome:
        return self.client.run(
            self.paying(buyer, price)
            .add(self.wallet(seller), price)
            .require_field(self.inventory(seller), item, ">=", 1)
            .hadd(self.inventory(seller), item, -1)
            .hadd(self.inventory(buyer), item, 1)
        )

    def put_up(self, seller: str, item: str, price: int) -> Outcome:
        """The listing holds the item, so that it cannot be traded away meanwhile."""
        check_price(price)
        return self.client.run(
            Transaction.near(self.inventory(seller))
            .require_field(self.inventory(seller), item, ">=", 1)
            .require_field(self.listings(seller), item, "absent")
            .hadd(self.inventory(seller), item, -1)
            .hset(self.listings(seller), item, price)
        )

    def buy_listing(self, buyer: str, seller: str, item: str, price: int) -> Outcome:
        """It is bought only at the price that the buyer saw."""
        payment = self.paying(buyer, price)
        fee = price * FEE_PERCENT // 100
        return self.client.run(
            payment
            .require_field(self.listings(seller), item, "==", price)
            .hdel(self.listings(seller), item)
            .add(self.wallet(seller), price - fee)
            .add(self.treasury, fee)  # Adds do not wait for each other, so this key is no bottleneck.
            .hadd(self.inventory(buyer), item, 1)
        )

    def open_drop(self, item: str, stock: int) -> Outcome:
        """The guard stocks it once, so that a repeat cannot put back what has been sold."""
        drop = f"{self.realm}:drop:{item}"
        return self.client.run(Transaction.near(drop).require(drop, "absent").hset(drop, "left", stock))

    def claim_drop(self, buyer: str, item: str, price: int) -> Outcome:
        """One for each player. The outcome's value is the item's serial number."""
        drop = f"{self.realm}:drop:{item}"
        return self.client.run(
            self.paying(buyer, price)
            .require_field(self.inventory(buyer), item, "absent")
            .require_field(drop, "left", ">=", 1)
            .hadd(drop, "left", -1)
            .hadd(drop, "sold", 1)
            .hget(drop, "sold")
            .add(self.treasury, price)
            .hadd(self.inventory(buyer), item, 1)
        )

    def coins(self, players: list[str]) -> int:
        """One MGET is one snapshot, so the total is right even while trades go on."""
        balances = self.client.insist("MGET", self.treasury, *map(self.wallet, players))
        return sum(int(balance or 0) for balance in balances)


def main(hosts: list[str]) -> None:
    shop = Shop(Client(hosts, **environment.credentials()), realm=f"shop-{secrets.token_hex(4)}")
    crowd = [f"player{number}" for number in range(48)]
    everyone = ["ann", "bob", *crowd]
    for player in everyone:
        shop.welcome(player, 100, ["sword", "shield"] if player == "bob" else [])
    print(f"{len(everyone)} players hold {shop.coins(everyone)} coins")

    for attempt in ("Ann buys Bob's sword", "Ann buys it again"):
        outcome = shop.trade("ann", "bob", "sword", 30)
        print(f"{attempt}: {'done' if outcome else f'no, {outcome.reason} at clause {outcome.clause}'}")

    with ThreadPoolExecutor(len(crowd)) as rush:
        shop.put_up("bob", "shield", 40)
        bids = rush.map(lambda player: shop.buy_listing(player, "bob", "shield", 40), crowd)
        print(f"{len(crowd)} players race for Bob's listed shield: {sum(bid.committed for bid in bids)} wins")

        shop.open_drop("crown", stock=5)
        claims = rush.map(lambda player: shop.claim_drop(player, "crown", 25), crowd)
        serials = sorted(int(claim.values[0]) for claim in claims if claim.committed)
        print(f"{len(crowd)} players race for 5 crowns: serial numbers {serials}")

    print(f"the players and the treasury hold {shop.coins(everyone)} coins")


if __name__ == "__main__":
    main(sys.argv[1:] or environment.hosts())
