# Twice the trades for each core

Pinning, polling, huge pages and profile-guided optimisation. The measurements are under way.
