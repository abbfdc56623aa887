// The console's only way to the cluster. In its JSON a zero or an empty list is left out, bytes
// are base64, and a 64-bit number is a string.

import { askForToken, token } from './token.js';

class CallError extends Error {
  constructor(message, status) {
    super(message);
    this.forbidden = status === 403;
  }
}

// call makes one call. If that needs a token, it waits for the viewer to give one, which reloads the page.
export async function call(method, request = {}, { seconds = 30 } = {}) {
  let response, body;
  try {
    response = await fetch(`v1/${method}`, {
      method: 'POST',
      headers: { 'Content-Type': 'application/json', ...token && { Authorization: `Bearer ${token}` } },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(1000 * seconds),
    });
    body = await response.json().catch(error => response.ok ? Promise.reject(error) : {});
  } catch {
    throw new CallError(`${location.host} does not answer`);
  }
  if (response.ok) return body;
  const message = body.message ?? `${location.host} answered ${response.status}`;
  if (response.status === 401) await askForToken(message);
  throw new CallError(message, response.status);
}

// poll runs step for ever, but only while somebody can see element. It rests at least as
// long as a step took, so an open console never adds much to a struggling cluster's load.
export async function poll(step, element = document.body) {
  for (;;) {
    const seen = !document.hidden && !element.closest('[hidden]'), start = performance.now();
    if (seen) await step();
    await new Promise(wake => setTimeout(wake, seen ? Math.max(2000, performance.now() - start) : 200));
  }
}

// read returns the entry at a path, if any, and no more than limit of its bytes, one to a character.
export async function read(path, snapshot, limit) {
  const { entry, content = {} } = await call('read', { path, snapshot, chunks: true });
  let bytes = '';
  for (const { hash, seal } of content.chunks ?? []) {
    if (bytes.length >= limit) break;
    bytes += atob((await call('get-chunk', { hash, seal })).data);
  }
  bytes = (bytes + atob(content.data ?? '')).slice(0, limit);
  const size = Number(entry?.size ?? 0);
  return { entry, bytes, size, whole: bytes.length >= size, binary: bytes.slice(0, 8192).includes('\0') };
}
