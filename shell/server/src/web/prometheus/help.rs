//! The help text of each metric. docs/operate/monitoring.md says more.

/// Takes a name without `tallyport_` before it, or `_total` after it.
pub fn help(name: &str) -> &'static str {
    match name {
        "build_info" => "Always 1. Its labels give the node's release, zone and IDs.",
        "uptime_in_seconds" => "The time since the node started.",
        "worker_threads" => "The number of workers.",
        "certificate_expiry_timestamp_seconds" => "When the node's certificate expires.",
        "connected_clients" => "Open client connections.",
        "blocked_clients" => "Client connections that wait in a blocking pop.",
        "subscribers_closed" => {
            "Subscribers that were disconnected, since they would miss messages."
        }
        "connections_moved" => "Client connections that a busy worker gave to another.",
        "requests_in_flight" => "Requests that have started and have no answer yet.",
        "user_commands" => "Each user's commands, whatever became of them.",
        "user_refusals" => "Each user's commands that were answered OVERLOADED or UNAVAILABLE.",
        "user_duration_seconds" => "The time from reading a user's command to its answer.",
        "maxmemory" => "The node's --memory, in bytes.",
        "used_memory_rss" => "The node's resident size, in bytes.",
        "cache_allowance_bytes" => "What the caches may hold, to stay within --memory.",
        "client_buffer_bytes" => "The memory in clients' buffers.",
        "cache_bytes" => "The memory in the caches of the shards that this node leads.",
        "log_memory_bytes" => "The memory in entries of the Raft log.",
        "storage_memory_bytes" => "The memory in the storage engine's buffers and cache.",
        "log_bytes" => "The size of the Raft log's files.",
        "engine_bytes" => "The size of the storage engine's files.",
        "free_bytes" => "The free space on the disk.",
        "disk_full" => "1 while only the disk's reserve is left.",
        "set_aside_files" => "Files that may hold acknowledged writes which the cluster has lost.",
        "syncs" => "Syncs of the Raft log.",
        "sync_duration_seconds" => "The time to write a batch to the Raft log, and to sync it.",
        "scrubbed_bytes" => "The bytes of rows that the scrub has read.",
        "scrub_passes" => "How often the scrub has come to the last row.",
        "scrub_errors" => "How often damage was found, or the scrub could not read something.",
        "log_entries" => "The log entries that this node has proposed.",
        "log_entry_bytes" => "The size of the log entries that this node has proposed.",
        "quick_loads" => "Cache misses that were answered without I/O.",
        "slow_loads" => "Cache misses that were left to a disk thread.",
        "replicas" => "The replicas on this node.",
        "leaderless_replicas" => "Replicas here that know of no leader.",
        "diverged_replicas" => "Replicas here with acknowledged writes that their shard has lost.",
        "leaders" => "The groups that this node leads.",
        "slow" => "1 while this node is slow, and so leads nothing.",
        "leaders_short_of_a_replica" => "Groups led here with a voter that is missing or behind.",
        "open_intents" => "Intents that are not yet resolved, on the shards that this node leads.",
        "oldest_intent_seconds" => "The age of the oldest open intent.",
        "requests_waiting_for_keys" => "Requests that wait for a key, on shards led here.",
        "conflicts" => "Writes that had to wait for a key.",
        "pushes" => "Times that another transaction was told to finish or abort.",
        "lookups" => "Times that a reader asked how a transaction stood.",
        "elections_won" => "The elections that this node's replicas have won.",
        "messages_relayed" => {
            "Messages forwarded between two nodes that have no working link of their own."
        }
        "frames_dropped" => "Frames for other nodes that had no way on, or no room in a queue.",
        "reads" => "Snapshots that were read for this node's clients.",
        "values_read" => "The keys and fields that were read for this node's clients.",
        "committed" => "Final replies that a write has committed, resends included.",
        "aborted" => "Final replies that a write has aborted, resends included.",
        "unavailable" => "Replies of UNAVAILABLE.",
        "overloaded" => "Replies of OVERLOADED.",
        "unknown" => "Replies of UNKNOWN.",
        "retries" => "Further attempts at a write, made for the client.",
        "rereads" => "Further rounds of a read, made for the client.",
        "turns" => "The workers' turns.",
        "envelopes_sent" => "The messages that have left the workers.",
        "read_duration_seconds" => "The time from a read's start to its answer.",
        "write_duration_seconds" => "The time from a write's start to its answer.",
        "backup_age_seconds" => {
            "For each of the latest backups, the time since its last checkpoint."
        }
        "standby_lag_seconds" => "How far this standby is behind the cluster that it follows.",
        _ => "See the guide to monitoring.",
    }
}
