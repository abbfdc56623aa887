// What one commit did to one file.

import { read } from './api.js';
import { h, note } from './dom.js';
import { size } from './format.js';
import { diffArrays } from './jsdiff/diff/array.js';
import { line, lines, paged } from './text.js';

const largestFile = 1 << 20, mostEdits = 2000, context = 3;

export async function fileDiff(path, at) {
  const [before, after] = await Promise.all([String(BigInt(at) - 1n), at].map(snapshot => read(path, snapshot, largestFile)));
  const [was, is] = [describe(before), describe(after)];
  const sizes = `${size(before.size)} before, ${size(after.size)} after.`;
  return [
    before.entry && after.entry && was !== is && note(`It was ${was}, and became ${is}.`),
    before.binary || after.binary ? note(`A binary file: ${sizes}`)
      : !before.whole || !after.whole ? note(`Too large to compare here: ${sizes}`)
      : before.bytes === after.bytes ? note(after.bytes ? 'The content is the same.' : 'It is empty.')
      : paged(hunks(lines(before.bytes), lines(after.bytes)), row),
  ];
}

function describe({ entry }) {
  return { DIR: 'a directory', SYMLINK: 'a symbolic link' }[entry?.kind] ?? (entry?.executable ? 'an executable file' : 'a file');
}

// hunks returns the lines to show, with null where unchanged ones are left out.
function hunks(before, after) {
  const everything = [{ removed: true, value: before }, { added: true, value: after }];
  const parts = diffArrays(before, after, { maxEditLength: mostEdits, timeout: 500 }) ?? everything;
  let old = 0, now = 0;
  return parts.flatMap(({ added, removed, value }, i) => {
    const rows = value.map(bytes => ({ bytes, old: !added && ++old, now: !removed && ++now }));
    const head = i > 0 ? context : 0, tail = i < parts.length - 1 ? context : 0;
    if (added || removed || rows.length <= head + tail + 1) return rows;
    return [...rows.slice(0, head), null, ...rows.slice(rows.length - tail)];
  });
}

function row(shown) {
  if (!shown) return h('div.line.gap', '⋯');
  const { bytes, old, now } = shown;
  const unended = !bytes.endsWith('\n') && h('span.quiet', '  (no newline)');
  return h(`div.line.${!old ? 'added' : !now ? 'removed' : 'same'}`, h('i', `${old || ''}`), h('i', `${now || ''}`), h('code', line(bytes), unended));
}
