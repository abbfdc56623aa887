// Numbers and times, as people read them.

export const number = (n = 0) => Number(n).toLocaleString('en', n < 100 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;
export const percent = share => `${number(100 * share)}%`;

export function size(bytes = 0) {
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 4);
  return `${number(bytes / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

export function duration(ms = 0) {
  const [unit, length] = [['h', 3600e3], ['min', 60e3], ['s', 1e3]].find(([, length]) => ms >= length) ?? ['ms', 1];
  return `${number(ms / length)} ${unit}`;
}

// A timestamp counts microseconds.
const date = timestamp => new Date(timestamp / 1000);
export const clock = timestamp => date(timestamp).toLocaleTimeString('en-GB');
export const moment = timestamp => date(timestamp).toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'medium' });
