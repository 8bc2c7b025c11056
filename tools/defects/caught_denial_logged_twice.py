"""In a block, a script catches a denial, and then makes a call whose reply it ignores, and which fails. The audit log must
have one line for it (docs/operate/security.md), and had two. A script that only imitates a denial must leave none. Each is sent
twice, since a script joins its connection's pipeline once it has been stored. In the control neither script fails.

Cause: the first run ended well, and noted the denial. The commit failed, the second run ended with NOPERM, and that was noted
as it was written. A pipeline kept only an error's text, and so forgot that the script had raised it."""

from rig import CONTROL, eventually, judge, require
from secure import SecureCluster

CATCHING = "redis.pcall('GET', 'vault') redis.call('INCR', KEYS[1])"
IMITATING = "if redis.call('GET', KEYS[1]) ~= '1' then redis.pcall('GET', 'cellar') error({err = 'NOPERM sham'}) end"


def check() -> None:
    with SecureCluster(memory_mib=256) as cluster:
        admin, game = cluster.client(), cluster.client(login=("game", "s3cret"))
        admin.insist("ACL", "SETUSER", "game", "on", ">s3cret", "~shop:*", "+@read", "+@write")
        for _ in range(2):
            admin.insist("SET", "shop:name", 1 if CONTROL else "Ann's")
            replies = game("EVAL", IMITATING, 1, "shop:name"), game.block([("EVAL", CATCHING, 1, "shop:name")])
            require(CONTROL or all("NOPERM" in it for it in replies), f"they got {replies}")
        game("GET", "the-end")
        eventually(10, lambda: "the-end" not in cluster.log(0) and "no line", "after a plain denial")
        denials = [it for it in cluster.log(0).splitlines() if 'audit="denied"' in it]
        caught, imitated = (sum(word in it for it in denials) for word in ("vault", "sham"))
        require((caught, imitated) == (2, 0), f"two denials left {caught} lines, and two imitations {imitated}")


judge(check)
