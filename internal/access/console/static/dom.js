// Everything on the page is made here, and a string only ever becomes a text node.

// h('a.quiet', { href }, ...children) makes an element. The attributes are optional, and
// children are nodes, strings or lists of them. Those that are false or missing are left out.
export const h = (...description) => element('http://www.w3.org/1999/xhtml', ...description);
export const svg = (...description) => element('http://www.w3.org/2000/svg', ...description);

function element(namespace, selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const made = document.createElementNS(namespace, tag);
  made.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') made.addEventListener(name, value);
    else if (value !== false) made.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (typeof child === 'string') made.append(...legible(child));
    else if (child) made.append(child);
  }
  return made;
}

// A byte that is not UTF-8, as the API escapes it; or a character that is invisible, breaks the
// line, or turns the text around, and so could make one name or line pass for another.
const deceptive = /(\0[89a-f][0-9a-f]|(?![\t\n])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}])/u;

function legible(text) {
  return text.split(deceptive).map((part, i) => {
    if (i % 2 === 0) return part;
    const mark = document.createElement('mark');
    mark.textContent = part.length === 3 ? `\\x${part.slice(1)}` : `U+${part.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}`;
    return mark;
  }).filter(Boolean);
}

// name shows a path or an author, in which even a newline or a tab is suspect.
export function name(text) {
  return h('bdi.name', text.split(/([\t\n])/).map((part, i) => i % 2 ? h('mark', part === '\n' ? '\\n' : '\\t') : part));
}

// link leads to another page of the console. Parameters that are empty are left out.
export function link(page, parameters, ...children) {
  const query = String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
  return h('a', { href: `#${page}${query && '?'}${query}` }, children);
}

// table takes headings that start with ">" for columns of numbers.
export function table(headings, rows) {
  const cell = (tag, column, content) => h(headings[column].startsWith('>') ? `${tag}.number` : tag, content);
  return h('table',
    h('thead', h('tr', headings.map((heading, i) => cell('th', i, heading.replace('>', ''))))),
    h('tbody', rows.map(row => h('tr', row.map((content, i) => cell('td', i, content))))));
}

// note stands in for what is empty, or what an error has kept from us.
export function note(what) {
  if (typeof what === 'string') return h('p.note', what);
  return what.forbidden ? h('p.note.forbidden', `Your token may not see this: ${what.message}`) : h('p.note.bad', what.message);
}

// eventually holds the place of what is on its way.
export function eventually(promise) {
  const place = h('div', h('p.note.loading', 'Loading…'));
  promise.catch(note).then(content => place.replaceChildren(h('div', content)));
  return place;
}

// more is a button that gives way to what load returns.
export function more(label, load) {
  const button = h('button.more', { click: () => button.replaceWith(eventually(load())) }, label);
  return button;
}

// live returns a step for poll that keeps a panel up to date. It holds still while a link is pointed at.
export function live(panel, render) {
  return async () => {
    const content = await render().catch(note);
    if (!panel.querySelector('a:hover, a:focus-visible')) update(panel, content);
  };
}

// update replaces only the parts that differ, so that a tooltip or a selection outlasts a refresh.
export function update(parent, ...content) {
  reconcile(parent, h('div', content));
}

function reconcile(parent, wanted) {
  const nodes = [...wanted.childNodes];
  nodes.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(node);
    else if (old.cloneNode().isEqualNode(node.cloneNode())) reconcile(old, node);
    else old.replaceWith(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}
