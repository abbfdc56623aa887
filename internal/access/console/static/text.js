// Shows bytes as lines of text. Bytes are strings here, with one to a character.

import { h, more } from './dom.js';
import { count, size } from './format.js';

const longestLine = 1000, pageLines = 500;

// lines keeps each line's newline.
export const lines = bytes => bytes.match(/[^\n]*\n|[^\n]+/g) ?? [];

const utf8 = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });
const character = /[\xc2-\xdf][\x80-\xbf]|[\xe0-\xef][\x80-\xbf]{2}|[\xf0-\xf4][\x80-\xbf]{3}|[\x80-\xff]/g;

// decode escapes what is not UTF-8 as the API does in a path, so that it is shown in the same way.
export function decode(bytes) {
  return bytes.replace(character, sequence => {
    const codes = Uint8Array.from(sequence, c => c.charCodeAt(0));
    try {
      return utf8.decode(codes);
    } catch {
      return Array.from(codes, code => `\0${code.toString(16)}`).join('');
    }
  });
}

export function line(bytes) {
  bytes = bytes.replace(/\n$/, '');
  return [decode(bytes.slice(0, longestLine)), bytes.length > longestLine && h('span.quiet', ` … and ${size(bytes.length - longestLine)} more`)];
}

// paged renders lines only as they are asked for.
export function paged(items, render, start = 0) {
  const end = start + pageLines;
  return [
    h('div.lines', items.slice(start, end).map((item, i) => render(item, start + i))),
    end < items.length && more(count(items.length - end, 'more line'), async () => paged(items, render, end)),
  ];
}

export function hexDump(bytes) {
  return h('div.lines', (bytes.match(/[^]{1,16}/g) ?? []).map((row, i) => {
    const hex = Array.from(row, c => c.charCodeAt(0).toString(16).padStart(2, '0')).join(' ');
    return h('div.line', h('i', (16 * i).toString(16).padStart(4, '0')), h('code', `${hex.padEnd(49)}${row.replace(/[^ -~]/g, '.')}`));
  }));
}
