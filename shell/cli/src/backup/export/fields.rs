//! One collection's fields, which come before the head that says what they mean. There may be gigabytes
//! of them, so all but the last few wait in a temporary file.

use std::{fs::File, io::Write, os::unix::fs::FileExt};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyport_model::{Blob, codec, collections::FieldKey};

/// So many bytes of fields stay in memory.
pub const BATCH_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
pub struct Field {
    /// Missing if it lies where its name hashes to.
    pub place: Option<u32>,
    pub name: Blob,
    pub value: Blob,
}

impl Field {
    pub fn key(&self) -> FieldKey {
        let name = self.name.clone();
        match self.place {
            Some(place) => FieldKey::new(place, name),
            None => FieldKey::of(name),
        }
    }
}

#[derive(Default)]
pub struct Fields {
    /// A file of encoded batches, and the length of each.
    spilled: Option<(File, Vec<usize>)>,
    batch: Vec<Field>,
    batch_bytes: usize,
}

impl Fields {
    pub fn push(&mut self, field: Field) -> Result<()> {
        self.batch_bytes += size_of::<Field>() + field.name.heap_bytes() + field.value.heap_bytes();
        self.batch.push(field);
        if self.batch_bytes >= BATCH_BYTES {
            self.spill()
                .context("cannot write a temporary file; set TMPDIR to a place with room")?;
        }
        Ok(())
    }

    fn spill(&mut self) -> Result<()> {
        let (file, lengths) = match &mut self.spilled {
            Some(spilled) => spilled,
            none => none.insert((tempfile::tempfile()?, Vec::new())),
        };
        let encoded = codec::encode(&self.batch);
        file.write_all(&encoded)?;
        lengths.push(encoded.len());
        self.batch.clear();
        self.batch_bytes = 0;
        Ok(())
    }

    /// Shows `visit` each of them, in the order in which they came.
    pub fn each(&self, mut visit: impl FnMut(&Field) -> Result<()>) -> Result<()> {
        if let Some((file, lengths)) = &self.spilled {
            let mut offset = 0;
            for &length in lengths {
                let mut encoded = vec![0; length];
                file.read_exact_at(&mut encoded, offset).context("cannot read a temporary file")?;
                codec::decode::<Vec<Field>>(&encoded)?.iter().try_for_each(&mut visit)?;
                offset += length as u64;
            }
        }
        self.batch.iter().try_for_each(visit)
    }

    pub fn clear(&mut self) {
        self.batch.clear();
        (self.spilled, self.batch_bytes) = (None, 0);
    }
}
