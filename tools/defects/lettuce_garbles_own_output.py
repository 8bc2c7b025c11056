"""As lettuce_garbles_resent_reply, but the program reads the reply with Lettuce's own `ArrayOutput`.

Cause: Lettuce decodes a resent command's reply into the output that holds part of the first."""

from lettuce_garbles_resent_reply import check
from rig import judge

judge(lambda: check("ArrayOutput"))
