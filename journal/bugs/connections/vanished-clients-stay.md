# Vanished clients stayed for sixteen minutes

Eight clients that held snapshots and vanished kept every `SNAPSHOT BEGIN` refused for about 16 minutes. Redis drops such clients in about 10.

**Who found it.** An independent model's comparison of the code with the interfaces that it uses.

**The cause.** Only the idle time of TCP's keepalive was set, so the kernel's nine probes of 75 seconds followed it.

**The fix.** Three probes of 100 seconds follow the five idle minutes.

**The test.** `a_connection_is_dropped_after_ten_silent_minutes_whatever_the_kernels_defaults` reads the options of an accepted socket. No test waits for the ten minutes.
