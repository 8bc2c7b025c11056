"""A small client for Tallyport, over redis-py.

Any Redis client will do. This one adds the habits that make a trade happen exactly once: it gives
each transaction a good ID, and sends that ID to one node after another until the outcome is final.

    client = Client(["127.0.0.1:6379", "127.0.0.1:6380"])
    gift = (
        Transaction.near("wallet:{ann}")
        .require("wallet:{ann}", ">=", 30)
        .add("wallet:{ann}", -30)
        .add("wallet:{bob}", 30)
    )
    if client.run(gift).committed:
        print("given")
"""

from .client import Client, Unsettled
from .retry import RetryBudget
from .transaction import Outcome, Transaction

__all__ = ["Client", "Outcome", "RetryBudget", "Transaction", "Unsettled"]
