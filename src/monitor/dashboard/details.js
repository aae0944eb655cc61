// The pages for one relay, one pair of sites, all verdicts and the history.
import {
  createBadge, createElement, createNote, createPanel, createRelayLink, createTable, createTiles,
  formatCompact, formatCount, formatLoss, formatPercent,
} from './elements.js';
import {createEventTable} from './events.js';

const MAX_ROW_COUNT = 500;

const describeLoss = (count) => `${formatPercent(count.loss_percent)} (${formatLoss(count)})`;

function createLinkBadge(link, from, to, verdicts) {
  if (!link.responsive) return createBadge('down', 'unreachable');
  if (verdicts.some(({kind, hop}) => kind === 'loss' && hop.from === from && hop.to === to)) {
    return createBadge('loss');
  }
  return createBadge(link.avoided ? 'avoided' : 'up');
}

function describeRelay(status, verdicts) {
  const getWorstLoss = (link) => Math.max(link.inbound.loss_percent, link.outbound.loss_percent);
  const links = status.links.toSorted((first, second) => getWorstLoss(second) - getWorstLoss(first) ||
      first.responsive - second.responsive || second.inbound.sent - first.inbound.sent);
  const drops = Object.entries(status.drops).filter(([, count]) => count > 0);
  return [
    createTiles([
      [status.site, status.draining ? 'site (the relay is draining)' : 'site'],
      [formatCount(status.attachment_count), 'client attachments'],
      [`${status.live_neighbor_count} / ${status.neighbor_count}`, 'links up'],
      [formatCompact(status.counters.received_record_count), 'packets received since start'],
      [formatCompact(status.counters.delivered_record_count), 'packets delivered since start'],
    ]),
    createPanel('Drops', 'since start', drops.length === 0 ? createNote('None.') :
        createTable(['Reason', 'Count'], drops.map(([reason, count]) =>
          [reason.replaceAll('_', ' '), formatCount(count)]))),
    createPanel('Links', 'datagrams in the last 12 s, worst first',
        createTable(['State', 'Neighbor', 'Round trip', 'Inbound', 'Outbound'], links.map((link) => [
          createLinkBadge(link, link.neighbor, status.name, verdicts), createRelayLink(link.neighbor),
          `${link.rtt_ms.toFixed(1)} ms`, describeLoss(link.inbound), describeLoss(link.outbound),
        ]))),
  ];
}

export async function renderRelay(fetchJson, {name}) {
  const [status, {verdicts}] = await Promise.all([
    fetchJson(`relays/${encodeURIComponent(name)}`).catch((error) => error), fetchJson('verdicts')]);
  const ownVerdicts = verdicts.filter(({hop}) => [hop.relay, hop.from, hop.to].includes(name));
  return [
    createElement('h1', {}, `Relay ${name}`),
    createPanel('Verdicts', '', createEventTable(ownVerdicts.slice(0, MAX_ROW_COUNT), 'None.')),
    status instanceof Error ? createNote(status.message) : describeRelay(status, ownVerdicts),
  ];
}

export async function renderLinks(fetchJson, {from, to}) {
  const [{links}, {verdicts}] = await Promise.all(
      [fetchJson('links', {from_site: from, to_site: to}), fetchJson('verdicts')]);
  return [
    createElement('h1', {}, `Links from ${from} to ${to}`),
    createPanel(`${links.length} links`, 'datagrams in the last 12 s, worst first',
        createTable(['State', 'From', 'To', 'Round trip', 'Loss'],
            links.slice(0, MAX_ROW_COUNT).map((link) => [
              createLinkBadge(link, link.from, link.to, verdicts), createRelayLink(link.from),
              createRelayLink(link.to), `${link.rtt_ms.toFixed(1)} ms`, describeLoss(link),
            ]))),
  ];
}

export async function renderVerdicts(fetchJson) {
  const {verdicts, total_count: totalCount} = await fetchJson('verdicts', {limit: MAX_ROW_COUNT});
  return createPanel('Verdicts', `${verdicts.length} of ${formatCount(totalCount)}`,
      createEventTable(verdicts, 'No hop is losing packets.'));
}

export async function renderHistory(fetchJson) {
  const {events} = await fetchJson('history', {limit: MAX_ROW_COUNT});
  return createPanel('History', `the latest ${MAX_ROW_COUNT} events`,
      createEventTable(events, 'Nothing is recorded.'));
}
