# Some text key files counted as the wrong key

A Latin-1 passphrase changed with its line ending, and UTF-16 without a byte-order mark was another key, although the manual said otherwise.

**The cause.** A file that was not UTF-8 was taken for random bytes, each of which counted. ASCII in unmarked UTF-16 is valid UTF-8 with zero bytes in it.

**The fix.** No encoding is guessed. Bytes have their lines trimmed as text has, which costs a random key well under one bit. Text with a zero byte is refused. If a file with bytes or characters outside ASCII is the wrong key, the error says that its encoding may be why.

**What is left.** Unmarked UTF-16 that is not valid UTF-8 cannot be told from random bytes, so its line endings count. `a_key_in_unmarked_utf16_is_the_same_with_any_line_endings` is expected to fail. A key in Latin-1 that is saved as UTF-8 is another key too, and the error says so.

**The tests.** `a_key_in_an_unknown_encoding_is_the_same_with_any_line_endings` and `a_key_in_another_encoding_is_refused_with_the_cause`.
