# A long SCRIPT EXISTS was never answered

It went through all of its names again after each question to a shard, and now goes on from where it was.

**Who found it.** An independent model's review of unbounded requests.

**How it showed.** With 160,000 known names and 600 unknown ones, it held its worker and got `OVERLOADED` every time.

**The cause.** A command is compiled again from the top after each answer, and each unknown script takes a question.

**The fix.** It keeps its answers so far, once the library's generation is known. Before that, a flush that it learns of could overturn them.

**What it costs.** A byte for each name. Each unknown name still takes a round trip, so many thousands of those get `OVERLOADED`.

**The test.** `tools/defects/many_scripts_exist.py`.
