// Element builders. Strings always become text nodes, so names are never parsed as HTML.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity).filter((child) => child != null));
  return element;
}

export function createLink(route, ...children) {
  return createElement('a', {href: '#' + new URLSearchParams(route)}, children);
}

export function createRelayLink(name) {
  return createLink({view: 'relay', name}, name);
}

export function createNote(text) {
  return createElement('div', {className: 'muted'}, text);
}

export function createBadge(text, className = text) {
  return createElement('span', {className: `badge ${className}`}, text);
}

export function createPanel(title, subtitle, ...children) {
  const heading = createElement('h2', {}, title, createElement('small', {}, subtitle));
  return createElement('section', {className: 'panel'}, heading, children);
}

// Each tile is [value, label, optional class].
export function createTiles(tiles) {
  return createElement('div', {className: 'tiles'}, tiles.map(([value, label, className = '']) =>
    createElement('div', {className: 'panel'},
        createElement('b', {className}, value), createElement('span', {}, label))));
}

export function createTable(headers, rows) {
  const createRow = (tag, cells) =>
    createElement('tr', {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement('table', {className: 'rows'},
      createElement('thead', {}, createRow('th', headers)),
      createElement('tbody', {}, rows.map((row) => createRow('td', row))));
}

const compactFormat = new Intl.NumberFormat('en', {notation: 'compact', maximumFractionDigits: 1});

export const formatCompact = (count) => compactFormat.format(count);
export const formatCount = (count) => count.toLocaleString('en');
export const formatPercent = (percent) => `${percent === 0 ? 0 : percent.toFixed(2)}%`;
export const formatLoss = (count) =>
  `${formatCount(count.lost)} of ${formatCount(count.sent)} lost`;
