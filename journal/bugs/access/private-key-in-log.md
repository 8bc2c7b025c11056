# A node logged its private key

The PEM parser's error quoted the line that it could not read, and its errors are now replaced by fixed sentences.

**Who found it.** An independent model's test of rights.

**How it showed.** In `tools/defects/private_key_in_log.py`, a renewed `node.key` has lost its line breaks. The warning held the whole key, as a list of bytes.

**The cause.** The library's error was passed on as the cause of Tallyport's own.

**The fix.** [No error of a PEM parser](../../../shell/tls/src/config.rs) is passed on: for a node's or a client's key, for a certificate file, which may hold a key too, or for the authority's key.

**The tests** are the script and `no_error_quotes_a_key_however_it_was_saved_and_whichever_file_has_it`.

**Wrong guesses.** None.

**The cost.** The message names the likely causes, and not the line.
