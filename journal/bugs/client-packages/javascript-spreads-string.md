# Plain JavaScript made keys of a string's letters

The TypeScript package now refuses anything but an array for a script's keys or arguments.

**Who found it.** An independent model's test of a studio's work by the manual.

**How it showed.** `eval(script, "abc")` committed with three keys of one letter.

**The cause.** Only the types forbade a string, and a string can be spread.

**The test.** "what would go wrong silently is refused", in `client.test.ts`.
