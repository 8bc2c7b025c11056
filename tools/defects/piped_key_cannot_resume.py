"""An operator keeps a backup's key off the disk, and gives it through a pipe, as with `--key-file <(vault read ...)` or
`--key-file /dev/stdin`. That begins `backup --follow`, and serves for `restore` and `export` too. The command is stopped,
and run again in the same way. It must resume, and make a checkpoint. Instead it exits with 1, saying that the key is empty,
so a supervisor restarts it for ever and the backup ends for good after five minutes, unless history is on. With a named
pipe it hangs in silence. The control gives the same key in a file.

It breaks "The same command resumes it with no gap" (docs/operate/backup.md).

Cause: KeyFile::unlock_or_create (shell/cli/src/backup/encryption.rs:88) reads the file, finds that the store is not new, and
calls `unlock` (line 97), which opens it again (line 68). `backup` also reads it again whenever its snapshot is overtaken
(shell/cli/src/backup/create.rs, try_backup)."""

import os
import subprocess

from rig import BINARY, CONTROL, Cluster, SetUpFailed, judge, require

KEY = os.urandom(24).hex() + "\n"


def follow_briefly(cluster):
    """Returns the status and the output of a run that is stopped once it has a backup."""
    (cluster.root / "key").write_text(KEY)
    key = cluster.root / "key" if CONTROL else "/dev/stdin"
    line = [
        BINARY,
        "backup",
        "--host",
        cluster.address(0),
        "--to",
        cluster.root / "backup",
        "--follow",
        "--key-file",
        key,
    ]
    run = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    run.stdin.write(KEY)
    run.stdin.close()
    output = ""
    for said in run.stdout:
        output += said
        if said.startswith("backed up"):
            run.terminate()
    return run.wait(), output.strip()


def check():
    with Cluster(size=1, memory_mib=256) as cluster:
        cluster.client().insist("SET", "wallet:ann", 100)
        status, output = follow_briefly(cluster)
        if status:
            raise SetUpFailed(output)
        cluster.client().insist("SET", "wallet:ann", 70)
        status, output = follow_briefly(cluster)
        require(status == 0, f"the same command exits with {status}: {output[-120:]}")


judge(check)
