# Renewing certificates

**Conclusion.** A thread reads the three files once a second, and swaps the node's TLS settings if they have changed and fit together. Each node reports its expiry, and `status`, the log and a metric warn for the last 28 days.

**The problem.** In a trial of `fd0a86f8`, a renewal took one rolling restart and a new authority three. All of a cluster's certificates expire in the same second. When they did, nothing was logged, and `status` was locked out.

| how a node learns of new files | verdict |
|---|---|
| SIGHUP | Somebody must send it, and Kubernetes sends nothing when it updates a secret. |
| inotify | A secret is updated by swapping a link above the files, and three files do not change at one moment, so it would still need retries. |
| Reading them each second | Chosen. They are about 2 KB, and half of a renewal is simply tried again. None of the options was measured. |

Open connections are left alone, since closing them would make every renewal a small outage. So the removal of a stolen key's authority still ends with a rolling restart.

The expiry is the earliest in the node's own chain, but the latest among the authorities. Otherwise the old authority would keep the warning on throughout its replacement.

The systemd unit used to pass the files by `LoadCredential`, which copies them once. It now [lets the node read them in place](packaging.md#the-package).
