// The table of verdicts, degraded flows and failovers.
import {
  createBadge, createLink, createNote, createRelayLink, createTable, formatCount, formatLoss,
  formatPercent,
} from './elements.js';

const MAX_LISTED_CALL_COUNT = 3;

function describeHop(hop) {
  if (hop.type === 'relay_link') {
    return ['link ', createRelayLink(hop.from), ' → ', createRelayLink(hop.to)];
  }
  const relay = createRelayLink(hop.relay);
  if (hop.type === 'relay') return ['relay ', relay];
  const client = hop.identity ?? `member ${hop.member}`;
  return hop.type === 'uplink' ? ['uplink ', client, ' → ', relay] :
                                 ['downlink ', relay, ' → ', client];
}

function describeEvidence(event) {
  const {evidence, flow, recent, backup_relay: backupRelay, packet_count: packetCount} = event;
  if (backupRelay === null) return `${formatCount(packetCount)} packets had no route`;
  if (backupRelay) return [`${formatCount(packetCount)} packets went to `, createRelayLink(backupRelay)];
  if (event.kind === 'slow') return `delays of up to ${formatCount(event.delay_ms)} ms`;
  if (!evidence) return 'no answer';
  const parts = [`${formatLoss(evidence)} in ${evidence.window_s} s`];
  if (evidence.residual) parts.push(`${formatPercent(evidence.residual.loss_percent)} after repair`);
  if (recent) parts.push(`${formatPercent(recent.loss_percent)} in the last ${recent.window_s} s`);
  for (const [reason, count] of Object.entries(evidence.drops ?? {})) {
    parts.push(`${reason.replaceAll('_', ' ')} ${formatCount(count)}`);
  }
  if (evidence.worst_stream) {
    parts.push(`worst stream ${formatPercent(evidence.worst_stream.loss_percent)}`);
  }
  if (flow) {
    parts.push(`${flow.sender_identity ?? `member ${flow.sender}`} to ` +
               `${flow.receiver_identity ?? `member ${flow.receiver}`}`);
  }
  return parts.join(' · ');
}

function describeCalls(calls) {
  const listed = calls.slice(0, MAX_LISTED_CALL_COUNT).map(({call_name: name, call_id: id}, index) =>
    [index > 0 ? ', ' : '', name ? createLink({view: 'call', name}, name) : id]);
  return [listed, calls.length > listed.length ? ` +${calls.length - listed.length}` : ''];
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

function formatTime(unixSeconds) {
  const time = new Date(unixSeconds * 1000);
  const isToday = time.toDateString() === new Date().toDateString();
  return isToday ? time.toLocaleTimeString('sv') : time.toLocaleString('sv');
}

// An event's `relay_count` marks a row that stands for a whole site's relays.
export function createEventTable(events, emptyText) {
  if (events.length === 0) return createNote(emptyText);
  return createTable(['Kind', 'Hop', 'Loss', 'Evidence', 'Started', 'For', 'Calls'],
      events.map((event) => [
        createBadge(event.kind),
        event.relay_count ? `${event.relay_count} relays of ${event.site}` : describeHop(event.hop),
        'loss_percent' in event ? formatPercent(event.loss_percent) : '',
        describeEvidence(event),
        formatTime(event.started_at),
        formatDuration(event.last_seen_at - event.started_at),
        describeCalls(event.calls),
      ]));
}
