//! The crate's fixed limits and tuning constants, by the file that goes by them. What is part of a format stays with that format.

/// For `bases.rs`.
pub(crate) mod bases {
    use tallyport_model::Threshold;

    /// A base is due once the changes since the last come to so much for each shard, or are in so many segments.
    pub const SHARD_BYTES: Threshold = Threshold::new(16 << 20, 1500);
    pub const SEGMENTS: Threshold = Threshold::new(600, 3);
    /// The memory in which one job sorts changes.
    pub const MEMORY: Threshold = Threshold::new(32 << 20, 2000);
}

/// For `changes.rs`.
pub(crate) mod changes {
    /// Pieces that lie side by side are read with one request, up to so many bytes.
    pub const RUN_BYTES: u64 = 4 << 20;
    /// No file of pieces is nearly so large, and no sum of such sizes overflows.
    pub const MOST_FILE_BYTES: u64 = 1 << 34;
}

/// For `files.rs`.
pub(crate) mod files {
    use tallyport_model::Threshold;

    /// A file is written once it has about this many bytes.
    pub const FILE_BYTES: Threshold = Threshold::new(4 << 20, 3000);
}

/// For `fill.rs`.
pub(crate) mod fill {
    use tallyport_model::Threshold;

    /// The most entries in one request.
    pub const FILL_ENTRIES: Threshold = Threshold::new(8192, 50);
    /// The most bytes of entries in one request, unless it has only one.
    pub const FILL_BYTES: usize = 512 << 10;
    /// If the batches for all shards come to so many entries, or bytes, they are all sent.
    pub const HELD_ENTRIES: usize = 64 << 10;
    pub const HELD_BYTES: usize = 8 << 20;
}

/// For `layers.rs`.
pub(crate) mod layers {
    use tallyport_model::Threshold;

    /// So many layers of one level are merged into one of the next. A row is thus written again only a few times,
    /// and a reader has few layers to merge.
    pub const FAN_IN: Threshold = Threshold::new(8, 2);
    /// A reader holds one file of each layer, so a file takes at most this fraction of the memory.
    pub const FILES_IN_MEMORY: usize = 32;
    pub const MOST_FILE_BYTES: usize = 1 << 20;
}

/// For `patches.rs`.
pub(crate) mod patches {
    /// A patch ends with the field that brings it to so many bytes of new values.
    pub const PATCH_BYTES: usize = 128 << 10;
}

/// For `replay.rs`.
pub(crate) mod replay {
    /// How many bases or segments are read at once.
    pub const AT_ONCE: usize = 64;
}

/// For `sorter.rs`.
pub(crate) mod sorter {
    /// A record's place must fit in half a word, with room for the piece that fills a sorter.
    pub const MOST_BYTES: usize = 1 << 30;
    /// About what a change of a field takes once it is decoded, with the room that sorting it needs.
    pub const DECODED_BYTES: usize = 256;
    /// Keys' changes are counted in so many groups. It is a prime, so that all bits of a cursor matter.
    pub const TALLIES: usize = 509;
}

/// For `stage.rs`.
pub(crate) mod stage {
    use tallyport_model::Threshold;

    /// One job stages a shard's changes in about so many segments.
    pub const SEGMENTS_AT_ONCE: Threshold = Threshold::new(64, 3);
    /// It sends the net changes whenever they take so much memory.
    pub const MEMORY: Threshold = Threshold::new(4 << 20, 5000);
    /// It decodes the changes of so many keys before it sends any.
    pub const KEYS_AT_ONCE: Threshold = Threshold::new(4096, 5);
}

/// For `take/checkpoint.rs`.
pub(crate) mod checkpoint {
    use tallyport_model::Threshold;

    /// A segment is written once its pieces have so many bytes.
    pub const SEGMENT_BYTES: Threshold = Threshold::new(64 << 20, 8000);
}

// What these limits assume of each other.
const _: () = {
    assert!(fill::FILL_BYTES <= fill::HELD_BYTES);
    assert!(patches::PATCH_BYTES <= fill::FILL_BYTES);
};
