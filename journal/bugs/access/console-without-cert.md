# The console ignored client certificates, and any host name would do

With `--require-client-certs`, a password alone still read stored values through the HTTP port.

**How it showed.** `tools/defects/console_without_cert.py` reads a key's history and a receipt with no certificate.

**The cause.** That port never asked for one, so that the probes could be used without.

**The fix.** It now asks for one without demanding it, and [refuses every page but the probes](../../../shell/server/src/web.rs) to a caller that showed none.
An open node had a related gap: a web site could point its own name at the node, and read the console through a visitor's browser. Such a node's console now checks the `Host` header.

**The tests.** `only_the_probes_are_served_without_a_certificate_if_clients_need_one` and `an_open_nodes_console_answers_only_to_its_own_names`.

**Wrong guesses.** Demanding the certificate in the handshake would have shut out load balancers and supervisors.

**The cost.** Under that flag, Prometheus and browsers need a certificate. A proxy in front of an open node's console must send a `Host` that the node knows.
