# Nodes took up a certificate that their peers would refuse

A node checked its certificate only as a server's, and it now checks it as a client's too.

**Who found it.** An independent model's test of what users report of other stores.

**How it showed.** In `tools/defects/renewal_for_servers_only.py`, all nodes reload certificates that lack the use `clientAuth`. Open links stayed up, so all looked healthy until the network broke for three seconds. No link then came back.

**The cause.** A node shows the same certificate when it dials a peer, which checks it as a client's.

**The fix.** [`NodeTls::new`](../../../shell/tls/src/config.rs) makes both of a peer's checks. A running node keeps its earlier certificate and warns, and a starting one exits with the reason.

**The test** is the script.

**Wrong guesses.** None.

**The cost.** A lone node, which dials nobody, also needs a certificate with both uses.
