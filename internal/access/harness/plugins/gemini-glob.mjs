// Gemini's glob tool walks the tree in its own process, where the mount cannot tell it from any other
// reader. So a child process, which the mount knows, walks a tree that has only what can match. The real
// tool then runs with that walk in the place of the file system. If the child fails, it walks the mount.

import { AsyncLocalStorage } from "node:async_hooks";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { launch, run } from "./mews.mjs";

const walker = fileURLToPath(new URL("gemini-walk.mjs", import.meta.url));
const walked = new AsyncLocalStorage(); // by path, the entries that stand in for the mount during one call

// withMatches runs a glob tool's call on the entries under dirs that the pattern can match.
export async function withMatches(dirs, pattern, execute) {
  const entries = new Map();
  for (const dir of dirs.filter((dir) => fs.existsSync(dir)).map((dir) => fs.realpathSync(dir))) {
    if (!(dir + "/").startsWith(launch.root + "/")) continue;
    const relative = pattern.startsWith(dir + "/") ? pattern.slice(dir.length + 1) : pattern.replace(/^\.\//, "");
    // A pattern that is the name of a file is taken literally, whatever is in it.
    const globs = !fs.existsSync(path.join(dir, pattern)) && translate(relative);
    const walk = globs && (await run([process.execPath, walker, launch.root, dir.slice(launch.root.length), ...globs]));
    if (!walk) return execute();
    for (const [file, mode, mtimeMs] of walk) {
      const name = path.basename(file);
      if (!entries.has(file)) entries.set(file, Object.assign(Object.create(fs.Stats.prototype), { name, mode, mtimeMs, children: new Set() }));
      entries.get(path.dirname(file))?.children.add(entries.get(file));
    }
  }
  return walked.run(entries, execute);
}

// translate returns globs of mews that match at least what the pattern does in any case of its letters, or nothing if it is too
// unusual. Each plain name at its start has a glob of its own, so that the servers search only the directories that it leads to.
function translate(pattern) {
  const wide = pattern.replace(/\[\w[\w-]*\]/g, "?");
  let unbraced = wide;
  while (unbraced !== (unbraced = unbraced.replace(/\{[^{}/]*,[^{}/]*\}|\{\w[\w/]*(,\w[\w/]*)+\}/, "x")));
  if (/[{}]/.test(unbraced) || /[^ -~]|[$()[\]\\]|\.\.|[{,]\.?[,}]|[{,]\*\*|(^|\/)\.?(\/|$)/.test(wide)) return;
  const [, plain, rest] = /^((?:[^*?{/]+\/)*)(.*)$/.exec(wide);
  const fold = (glob) => glob.replace(/[a-z]/gi, (letter) => `[${letter.toLowerCase()}${letter.toUpperCase()}]`);
  return [...plain.split("/").slice(0, -1), rest].map(fold);
}

// narrowGlobs makes the four functions that the tool uses answer from the walk. Links are left to the mount.
export function narrowGlobs() {
  const answer = (module, name, fromEntry) => {
    const real = module[name];
    const narrowed = (file, ...rest) => {
      const entry = walked.getStore()?.get(file);
      return entry && !entry.isSymbolicLink() ? fromEntry(entry, file, ...rest) : real(file, ...rest);
    };
    module[name] = Object.defineProperties(narrowed, Object.getOwnPropertyDescriptors(real));
  };
  answer(fs, "readdir", (entry, _file, _options, done) => process.nextTick(done, null, [...entry.children]));
  answer(fs, "lstatSync", (entry) => entry);
  answer(fs, "realpathSync", (_entry, file) => file);
  answer(fs.promises, "lstat", async (entry) => entry);
  syncBuiltinESMExports();
}
