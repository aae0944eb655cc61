// One call: a forwarding tree per stream, and the call's history.
import {createElement, createNote, createPanel, createRelayLink, formatLoss, formatPercent}
  from './elements.js';
import {createEventTable} from './events.js';

// The relays' own thresholds for a hop.
const isLossy = (count) => count.lost >= 2 && count.loss_percent >= 0.2;

function createNode(label, count) {
  if (!count) return createElement('span', {className: 'node'}, label);
  return createElement('span',
      {className: isLossy(count) ? 'node relay loss' : 'node relay', title: formatLoss(count)},
      label, count.lost > 0 ? ` drops ${formatPercent(count.loss_percent)}` : null);
}

// A path alternates links and relays. `paths` share their hops before `index`, which is a link.
function createBranches(paths, index) {
  const branches = Map.groupBy(paths, (hops) => JSON.stringify(hops[index].hop));
  return createElement('ul', {}, [...branches.values()].map((branchPaths) => {
    const [link, relay] = branchPaths[0].slice(index);
    const edge = createElement('span',
        {className: isLossy(link) ? 'edge loss' : 'edge', title: formatLoss(link)},
        formatPercent(link.loss_percent),
        link.lost > 0 ? ` (${formatPercent(link.residual.loss_percent)} after repair)` : null,
        ` · ${link.delay_ms.toFixed(1)} ms`);
    return createElement('li', {}, edge, relay ?
        [createNode(createRelayLink(relay.hop.relay), relay), createBranches(branchPaths, index + 2)] :
        createNode(link.hop.identity));
  }));
}

function createTrees({flows, relay_errors: relayErrors}) {
  const streams = Map.groupBy(flows, (flow) => `${flow.sender} ${flow.track}`);
  const trees = [...streams.values()].map((streamFlows) => {
    const {sender_identity: sender, track} = streamFlows[0];
    return createPanel(sender, `track ${track}: loss in the last 12 s and one-way delay`,
        createElement('ul', {className: 'tree'}, createElement('li', {},
            createNode(sender), createBranches(streamFlows.map((flow) => flow.hops), 0))));
  });
  return [
    Object.entries(relayErrors).map(([relay, error]) => createNote(`Relay ${relay}: ${error}`)),
    trees.length > 0 ? trees : createNote('No media of this call is crossing the relays.'),
  ];
}

export async function renderCall(fetchJson, {name}) {
  const [trace, history] = await Promise.all([
    fetchJson('traces', {call: name}).catch((error) => error),
    fetchJson('history', {call: name, limit: 100}).catch((error) => error)]);
  const heading = createElement('h1', {}, `Call ${name}`);
  if (history.status === 404) return [heading, createNote(history.message)];
  if (history instanceof Error) throw history;
  return [
    heading,
    createPanel('History', '', createEventTable(history.events, 'No loss or failover is recorded.')),
    trace instanceof Error ? createNote(trace.message) : createTrees(trace),
  ];
}
