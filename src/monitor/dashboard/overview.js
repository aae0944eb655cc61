// The whole cluster: one cell per relay, and one per ordered pair of sites.
import {
  createElement, createLink, createNote, createPanel, createTiles, formatCompact, formatCount,
  formatLoss, formatPercent,
} from './elements.js';
import {createEventTable} from './events.js';

const MAX_VERDICT_ROW_COUNT = 8;

const sumValues = (items, key) => items.reduce((sum, item) => sum + item[key], 0);

function createCell(route, state, load, title, text) {
  const cell = Object.assign(createLink(route, text), {className: `cell ${state}`, title});
  cell.setAttribute('aria-label', title);
  cell.style.setProperty('--load', `${Math.round(15 + 85 * Math.sqrt(load))}%`);
  return cell;
}

function createLegend(entries) {
  return createElement('div', {className: 'legend'}, entries.map(([state, label]) =>
    createElement('span', {}, createElement('i', {className: `cell ${state}`}), label)));
}

function createSitePanel(sites, relays, lossVerdicts) {
  const lossyRelays = new Set(
      lossVerdicts.filter(({hop}) => hop.type === 'relay').map(({hop}) => hop.relay));
  const peakRate = Math.max(1, ...relays.map((relay) => relay.packets_per_s));
  const createRelayCell = ({name, state, packets_per_s: rate}) => {
    const shownState = lossyRelays.has(name) ? 'loss' : state;
    return createCell({view: 'relay', name}, shownState, rate / peakRate,
        `${name}: ${shownState}, ${formatCount(rate)} packets/s`);
  };
  return createPanel('Relays', 'one cell per relay',
      createElement('div', {className: 'sites'}, sites.map((site) => [
        createElement('span', {title: site.region}, site.name),
        createElement('div', {className: 'relays'}, site.relays.map(createRelayCell)),
        createElement('span', {}, `${formatCompact(sumValues(site.relays, 'packets_per_s'))}/s`),
      ])),
      createLegend([['up', 'healthy, brighter is busier'], ['loss', 'dropping'],
        ['draining', 'draining'], ['unreachable', 'unreachable']]));
}

function createMatrixPanel({sites, site_links: siteLinks}, siteOfRelay, lossVerdicts) {
  const getKey = (from, to) => `${from} ${to}`;
  const totals = new Map(siteLinks.map((link) => [getKey(link.from_site, link.to_site), link]));
  const lossyLinks = Map.groupBy(lossVerdicts.filter(({hop}) => hop.type === 'relay_link'),
      ({hop}) => getKey(siteOfRelay.get(hop.from), siteOfRelay.get(hop.to)));
  const peakCount = Math.max(1, ...siteLinks.map((link) => link.sent));
  const createLinkCell = (from, to) => {
    const total = totals.get(getKey(from, to));
    if (!total) return createElement('i', {className: 'cell unknown', title: 'no data'});
    const lossyCount = lossyLinks.get(getKey(from, to))?.length;
    const state = lossyCount ? 'loss' : total.down_count > 0 ? 'unreachable' : 'up';
    return createCell({view: 'links', from, to}, state, total.sent / peakCount,
        `${from} → ${to}: ${total.link_count} links, ${total.down_count} down, ` +
        `${formatLoss(total)} (${formatPercent(total.loss_percent)})`,
        lossyCount ?? (total.down_count || null));
  };
  const matrix = createElement('table', {className: 'matrix'},
      createElement('thead', {}, createElement('tr', {}, createElement('th'),
          sites.map(({name}) => createElement('th', {}, createElement('span', {}, name))))),
      createElement('tbody', {}, sites.map((from) => createElement('tr', {},
          createElement('th', {}, from.name),
          sites.map((to) => createElement('td', {}, createLinkCell(from.name, to.name)))))));
  matrix.style.setProperty('--size', `${Math.max(16, Math.min(44, 360 / sites.length))}px`);
  return createPanel('Links between sites', 'from row to column', matrix,
      createLegend([['up', 'healthy'], ['loss', 'count of lossy links'],
        ['unreachable', 'count of links down']]));
}

// Replaces the verdicts of a site's unreachable relays with one row, so they hide no other verdict.
function groupOutages(verdicts, siteOfRelay) {
  const groups = Map.groupBy(verdicts, (verdict) =>
    verdict.kind === 'unreachable' && verdict.hop.type === 'relay' ?
        siteOfRelay.get(verdict.hop.relay) : verdict);
  return [...groups].map(([site, group]) =>
    group.length > 1 ? {...group[0], site, relay_count: group.length} : group[0]);
}

export async function renderOverview(fetchJson) {
  const [summary, {verdicts, total_count: verdictCount}] =
      await Promise.all([fetchJson('sites'), fetchJson('verdicts', {limit: 2000})]);
  document.querySelector('#cluster-name').textContent = summary.cluster;
  const relays = summary.sites.flatMap((site) => site.relays);
  const siteOfRelay = new Map(
      summary.sites.flatMap((site) => site.relays.map((relay) => [relay.name, site.name])));
  const lossVerdicts = verdicts.filter(({kind}) => kind === 'loss');
  const overlayLossCount = lossVerdicts.filter(({hop}) => !('member' in hop)).length;
  const downCount = relays.filter(({state}) => state === 'unreachable').length;
  const rows = groupOutages(verdicts, siteOfRelay);
  return [
    createTiles([
      [`${relays.length - downCount} / ${relays.length}`, 'relays reachable',
        downCount > 0 ? 'unreachable' : ''],
      [overlayLossCount, 'lossy relays and links', overlayLossCount > 0 ? 'loss' : ''],
      [formatCount(lossVerdicts.length - overlayLossCount) +
          (verdictCount > verdicts.length ? '+' : ''), 'lossy home links'],
      [formatCompact(sumValues(relays, 'attachment_count')), 'client attachments'],
      [formatCompact(sumValues(relays, 'packets_per_s')), 'packets received per second'],
    ]),
    createPanel('Verdicts', 'from each hop’s own counters',
        createEventTable(rows.slice(0, MAX_VERDICT_ROW_COUNT), 'No hop is losing packets.'),
        rows.length > MAX_VERDICT_ROW_COUNT ?
            createNote(createLink({view: 'verdicts'}, `All ${formatCount(verdictCount)} verdicts`)) :
            null),
    createElement('div', {className: 'columns'},
        createSitePanel(summary.sites, relays, lossVerdicts),
        createMatrixPanel(summary, siteOfRelay, lossVerdicts)),
  ];
}
