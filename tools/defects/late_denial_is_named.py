"""As late_denial_uses_id, but the ID may be used up. However long the reply, the error must name the missing right and not
"too much work", and the audit log must have a line. The control has only 500 items."""

from late_denial_uses_id import SCRIPT, check
from rig import judge

judge(lambda: check(SCRIPT, must_leave_id=False))
