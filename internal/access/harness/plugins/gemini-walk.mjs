// node gemini-walk.mjs ROOT DIR GLOB... prints the path, mode and time of each entry under ROOT/DIR, parents first.
// The mount reads the globs from the command line, and shows this process only what can match them.

import fs from "node:fs";

const neverSearched = new Set(["node_modules", ".git", "bower_components", ".svn", ".hg"]); // by Gemini

function* walk(file) {
  const stat = fs.lstatSync(file);
  yield [file, stat.mode, stat.mtimeMs];
  for (const entry of stat.isDirectory() ? fs.readdirSync(file) : []) {
    if (!neverSearched.has(entry)) yield* walk(`${file}/${entry}`);
  }
}

process.stdout.write(JSON.stringify([...walk(process.argv[2] + process.argv[3])]));
