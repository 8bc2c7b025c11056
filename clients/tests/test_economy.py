"""The recipes of docs/learn/economy.md, as the guide shows them and in races."""

import sys

import pytest

from rig import Cluster
from terminal import DOCS, Terminal

PLAYERS = [f"p{number}" for number in range(12)]


@pytest.fixture(scope="module")
def economy(tmp_path_factory):
    """A cluster, and a terminal in which the whole guide has been followed, so that its recipes are defined."""
    with Cluster() as cluster, Terminal(tmp_path_factory.mktemp("economy")) as terminal:
        terminal.follow((DOCS / "learn/economy.md").read_text().replace("6379", str(cluster.ports[0])))
        # From here on, each request goes to any node and is resent until its reply is final.
        terminal.run(f"""db() {{
            while reply=$(redis-cli -p $(({cluster.ports[0]} + RANDOM % 3)) "$@")
                [[ $reply =~ ^.error..(UNAVAILABLE|OVERLOADED|UNKNOWN) ]]; do :; done
            echo "$reply"
        }}""")
        for player in PLAYERS:
            terminal.run(f"reward {{{player}}}welcome {player} 1000")
        yield cluster.redis, terminal


def race(terminal, commands):
    """Runs the commands at once, and returns how many committed."""
    return terminal.run(" & ".join(commands) + " & wait").count('"committed"')


def owners(redis, item):
    """Every inventory, listing and auction that holds the item."""
    inventories = [key for key in redis.keys("inv:*") if redis.hexists(key, item)]
    return inventories + [key for key in redis.keys("listing:*") + redis.keys("auction:*") if redis.hget(key, "item") == item]


def assert_no_coin_was_made_or_lost(redis):
    balances = redis.mget("mint", "treasury", *redis.keys("wallet:*"))
    bids = [redis.hget(key, "bid") for key in redis.keys("auction:*")]
    assert sum(map(int, balances + bids)) == 0
    assert all(int(balance) >= 0 for balance in balances[1:])


def test_a_wallet_is_not_overdrawn(economy):
    redis, terminal = economy
    terminal.run("reward thrifty-welcome thrifty 100")
    assert race(terminal, [f"pay gift-{player} thrifty {player} 30" for player in PLAYERS]) == 3
    assert_no_coin_was_made_or_lost(redis)


def test_an_item_that_is_traded_listed_and_auctioned_at_once_goes_one_way(economy):
    redis, terminal = economy
    terminal.run("loot bob axe-1 +1")
    trades = [f"trade axe-{player} {player} bob axe-1 +1 5" for player in PLAYERS]
    assert race(terminal, ["list 20 bob axe-1 +1 5", "open_auction 21 bob axe-1 +1", *trades]) == 1
    assert len(owners(redis, "axe-1")) == 1
    assert_no_coin_was_made_or_lost(redis)


def test_a_listing_is_bought_or_cancelled_once(economy):
    redis, terminal = economy
    terminal.run("loot bob bow-1 +1; list 30 bob bow-1 +1 40")
    purchases = [f"buy bow-{player} {player} 30 bob bow-1 +1 40" for player in PLAYERS]
    assert race(terminal, [*purchases, "cancel bow-back 30 bob bow-1 +1"]) == 1
    assert len(owners(redis, "bow-1")) == 1
    assert_no_coin_was_made_or_lost(redis)


def test_an_auction_refunds_every_bid_but_the_winners(economy):
    redis, terminal = economy
    wallets = [f"wallet:{{{player}}}" for player in PLAYERS]
    terminal.run("loot bob orb-1 +1; open_auction 40 bob orb-1 +1")
    before = redis.mget(wallets)
    for turn in range(3):
        bidder, bid = redis.hmget("auction:{40}", "bidder", "bid")
        bids = [f"bid orb-{turn}-{player} 40 {player} {int(bid) + 10} {bidder} {bid}" for player in PLAYERS]
        assert race(terminal, bids) == 1
        assert_no_coin_was_made_or_lost(redis)

    winner = redis.hget("auction:{40}", "bidder")
    race(terminal, [f"close_auction 40 bob orb-1 +1 {winner} 30"] * 3)
    paid = {player: int(old) - int(new) for player, old, new in zip(PLAYERS, before, redis.mget(wallets)) if old != new}
    assert paid == {winner: 30} and owners(redis, "orb-1") == [f"inv:{{{winner}}}"]
    assert_no_coin_was_made_or_lost(redis)


def test_a_bidder_who_raises_needs_only_the_difference(economy):
    redis, terminal = economy
    terminal.run("reward keen-welcome keen 50; loot bob gem-1 +1; open_auction 41 bob gem-1 +1; bid gem-1 41 keen 40 bob 0")
    assert race(terminal, ["bid gem-2 41 keen 51 keen 40"]) == 0
    assert race(terminal, ["bid gem-3 41 keen 50 keen 40"]) == 1
    assert_no_coin_was_made_or_lost(redis)


def test_a_drop_sells_its_stock_to_different_players(economy):
    redis, terminal = economy
    terminal.run("db TXN {cape}stock HADD drop:{cape} left 5")
    assert race(terminal, [f"claim cape-{player}-{n} {player} cape 10" for player in PLAYERS for n in range(2)]) == 5
    claims = filter(None, (redis.hget(f"claimed:{{{player}}}", "cape") for player in PLAYERS))
    assert sorted(redis.execute_command("OUTCOME", id)[1][0] for id in claims) == list("12345")
    assert_no_coin_was_made_or_lost(redis)


def test_a_payment_is_granted_once_to_one_player(economy):
    redis, terminal = economy
    minted = int(redis.get("mint"))
    race(terminal, [f"grant pay-1 {player} 500" for player in PLAYERS[:3] * 4])
    assert int(redis.get("mint")) == minted - 500
    assert_no_coin_was_made_or_lost(redis)


def stored_id(terminal, call):
    """The ID that the recipe would send, as a game stores it beforehand."""
    return terminal.run(f'(db() {{ echo "$2"; }}; {call})').strip()


def test_every_recipe_can_be_tried_again_after_its_id_is_fenced(economy):
    redis, terminal = economy
    for call in (
        "loot bob ring-1 +1",
        "list 50 bob ring-1 +1 5",
        "loot bob ring-2 +1",
        "open_auction 51 bob ring-2 +1",
        "close_auction 51 bob ring-2 +1 bob 0",
        "grant pay-2 bob 500",
        "charge_back pay-2 bob 500",
    ):
        assert redis.execute_command("OUTCOME", stored_id(terminal, call))[1] == "fenced"
        assert race(terminal, [call] * 3) == 1, call
    assert race(terminal, ["loot bob ring-1 +1"]) == 0
    assert owners(redis, "ring-1") == ["listing:{50}"] and owners(redis, "ring-2") == ["inv:{bob}"]
    assert_no_coin_was_made_or_lost(redis)


def test_an_auction_can_be_closed_again_after_its_close_is_undone(economy):
    redis, terminal = economy
    close, host = "close_auction 60 bob harp-1 +1 p0 25", "127.0.0.1:%d" % redis.connection_pool.connection_kwargs["port"]
    redis.execute_command("HISTORY", "ENABLE", 3600)
    terminal.run(f"loot bob harp-1 +1; open_auction 60 bob harp-1 +1; bid harp-bid 60 p0 25 bob 0; {close}")
    undo = f"{sys.executable} {DOCS.parent}/clients/python/examples/undo.py {host}"
    assert terminal.run(f"tallyport history key auction:{{60}} --host {host} --json --limit 1 | {undo}").endswith(": reversed\n")
    assert owners(redis, "harp-1") == ["auction:{60}"]
    assert race(terminal, [close]) == 1 and owners(redis, "harp-1") == ["inv:{p0}"]
    assert_no_coin_was_made_or_lost(redis)


def test_a_claim_does_not_overwrite_an_item(economy):
    redis, terminal = economy
    terminal.run("db TXN {hat}stock HADD drop:{hat} left 1; loot p1 hat:p1 enchanted")
    assert race(terminal, ["claim hat-1 p1 hat 10"]) == 0
    assert redis.hget("inv:{p1}", "hat:p1") == "enchanted"


def test_an_auctions_number_is_not_used_again(economy):
    _, terminal = economy
    terminal.run("loot bob lute-1 +1; open_auction 70 bob lute-1 +1")
    assert race(terminal, ["close_auction 70 bob lute-1 +1 bob 0"]) == 1
    assert race(terminal, ["open_auction 70 bob lute-1 +1"]) == 0


def test_a_name_cannot_add_clauses(economy):
    redis, terminal = economy
    name = "a} 0 ADD wallet:{mal"
    terminal.run(f"reward odd-welcome odd 5; pay odd-gift odd '{name}' 5")
    assert redis.mget("wallet:{mal}", f"wallet:{{{name}}}") == [None, "5"]


def test_a_players_name_cannot_give_a_claimed_item_the_id_of_a_looted_one(economy):
    redis, terminal = economy
    terminal.run("db TXN {mace}stock HADD drop:{mace} left 1; loot bob mace-1 +1; reward one-welcome 1 10")
    assert race(terminal, ["claim mace-claim 1 mace 10"]) == 1
    assert owners(redis, "mace-1") == ["inv:{bob}"]


def test_sales_that_race_two_relays_are_ranked_exactly_and_every_event_is_handed_on(economy):
    redis, terminal = economy
    redis.delete("top-sellers", "outbox")
    sales = [(f"sale-{buyer}-{turn}", buyer, f"p{turn}", turn + 1) for turn in range(4) for buyer in PLAYERS]
    terminal.run("""relay() {
        for _ in 1 2 3 4 5 6; do
            batch=$(db LRANGE outbox 0 4 | sed -n 's/^[0-9]*) "\\(.*\\)"$/\\1/p')
            [[ -z $batch ]] || { echo "$batch" >>relayed; delivered "$(head -n 1 <<<"$batch")" "$(wc -l <<<"$batch")" >/dev/null; }
        done
    }""")
    commands = ["sell {} {} {} {}".format(*sale) for sale in sales]
    assert race(terminal, [*commands[:24], "relay", "relay", *commands[24:]]) == len(sales)
    terminal.run("relay; relay")
    assert not redis.exists("outbox")
    assert set(terminal.run("cat relayed").splitlines()) == {f"{id} {seller} {price}" for id, _, seller, price in sales}
    assert redis.zrevrange("top-sellers", 0, -1, withscores=True) == [(f"p{turn}", 12 * (turn + 1)) for turn in (3, 2, 1, 0)]
    assert_no_coin_was_made_or_lost(redis)
