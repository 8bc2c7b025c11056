//! Golden bytes for what this crate encodes by hand.

use tallyport_golden::check_bytes;
use tallyport_model::{GroupId, rows::packed};

use crate::{
    engine::{
        keys::{self, Family},
        leaves, sealed,
    },
    watermarks::Watermarks,
};

#[test]
fn the_watermarks_match_their_golden_bytes() {
    let file = Watermarks { sync_seq: 5, table: 7 }.encode();
    check_bytes("storage::watermarks", [("WITNESS", file)]);
}

#[test]
fn the_keys_in_the_engine_match_their_golden_bytes() {
    let samples = [
        ("a row", keys::row(GroupId(300), b"name").to_vec()),
        ("applied", keys::applied(GroupId(300)).to_vec()),
        ("owner", keys::OWNER.to_vec()),
    ];
    check_bytes("storage::engine::keys", samples);
}

#[test]
fn a_chunk_and_its_mark_match_their_golden_bytes() {
    let (mut chunk, mut mask) = (vec![sealed::CHUNK], sealed::Mask::default());
    [1, 10].into_iter().for_each(|row| mask.hide(row));
    sealed::pack(b"\x02\x01name", b"", &mut chunk);
    sealed::pack(b"\x02\x01next", &[7; 130], &mut chunk);
    let marks = Family::SEALED.map(|it| (it.name(), keys::mark(GroupId(300), it).to_vec()));
    check_bytes(
        "storage::engine::sealed",
        marks.into_iter().chain([("a chunk", chunk), ("a mask", mask.encode())]),
    );
}

#[test]
fn leaves_and_their_keys_match_their_golden_bytes() {
    let (group, mut operand) = (GroupId(300), Vec::new());
    packed::put((b"....f", Some(&[7; 130])), &mut operand);
    packed::put((b"....g", None), &mut operand);
    let samples = [
        ("an operand", operand),
        (Family::Leaves.name(), leaves::whole(group, b"\x01....\0\x01k")),
        (Family::Bounds.name(), leaves::final_leaf(group, b"\x01....\0\x01k")),
        ("a frontier", keys::frontier(group).into()),
        ("has leaves", keys::HAS_LEAVES.into()),
    ];
    check_bytes("storage::engine::leaves", samples);
}

/// A row that moved to another family would no longer be found.
#[test]
fn each_kind_of_row_stays_in_its_golden_column_family() {
    let head = b"\x01....\0\x01k";
    let field = [&head[..], b"\0....f"].concat();
    let names: [&[u8]; 8] =
        [b"\0\0", head, &field, b"\x02\0", b"\x02\x01", b"\x03", b"\x04", b"\x05"];
    let samples = names.map(|name| (Family::of(name).name(), name));
    check_bytes("storage::engine::families", samples);
}
