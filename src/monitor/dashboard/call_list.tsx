// The lists of running and of recorded calls, and the search in both.
import type { Calls, RecordedCalls } from "./api.js";
import { Badge, CursorPager, Notice, PAGE_SIZE, Panel, readSubmittedText, Table } from "./elements.js";
import { formatQuantity } from "./format.js";
import { type Query, QueryResult, useQuery } from "./query.js";
import { CallLink, Link, openRoute, useRoute } from "./route.js";
import { Time } from "./time.js";

// A search reads all names, and the state of each recorded call costs the directory a read.
const SLOW_REFRESH_INTERVAL_MS = 30000;
const MAX_SIMILAR_CALL_COUNT = 10;

// A query that is rarely refreshed would notice a silent monitor late.
function useMonitorFailure<Data>(query: Query<Data>): Query<Data> {
  const { failure } = useQuery("status");
  return { ...query, failure: query.failure ?? failure };
}

function RunningCalls({ search }: { search?: string }) {
  const parameters = { search, after: useRoute().cursor, limit: PAGE_SIZE };
  const query = useMonitorFailure(useQuery<Calls>("calls", parameters, search ? SLOW_REFRESH_INTERVAL_MS : undefined));
  const emptyText = search ? "No running call matches." : "No call has members.";
  return (
    <Panel title="Running calls" id="calls" subtitle="by name">
      <QueryResult query={query}>
        {({ calls, next_after: nextCursor, incomplete_reason: incompleteReason }) => (
          <>
            {incompleteReason && <Notice>The list is incomplete: {incompleteReason}.</Notice>}
            <Table headers={["Call", "Members"]} emptyText={nextCursor || incompleteReason ? "" : emptyText}
                   rows={calls.map(({ name, member_count: count }) => ({ key: name, cells: [<CallLink name={name} />, count] }))} />
            <CursorPager summary={formatQuantity(calls.length, "call")} nextCursor={nextCursor} />
          </>
        )}
      </QueryResult>
    </Panel>
  );
}

function RecordedCallPanel({ search }: { search?: string }) {
  const parameters = { search, cursor: useRoute().recorded_cursor, limit: PAGE_SIZE };
  const query = useMonitorFailure(useQuery<RecordedCalls>("recorded-calls", parameters, SLOW_REFRESH_INTERVAL_MS));
  const emptyText = search ? "No recorded call matches." : "This monitor has recorded no call.";
  return (
    <Panel title="Recent calls" id="recorded-calls" subtitle="those whose media this monitor has seen, latest first">
      <QueryResult query={query}>
        {({ calls, next_cursor: nextCursor }) => (
          <>
            <Table headers={["Call", "State", "Seen"]} emptyText={nextCursor ? "Older calls are on the next page." : emptyText}
                   rows={calls.map(({ name, state, seen_at: seenAt }) => ({
                     key: name,
                     cells: [<CallLink name={name} />, <Badge state={state} />, <Time seconds={seenAt} />],
                   }))} />
            <CursorPager summary={formatQuantity(calls.length, "call")} nextCursor={nextCursor} parameter="recorded_cursor" />
          </>
        )}
      </QueryResult>
    </Panel>
  );
}

export function CallList() {
  const { search } = useRoute();
  return (
    <>
      <form className="controls" onSubmit={(event) => openRoute({ view: "calls", search: readSubmittedText(event) })}>
        <input id="call-search" key={search} type="search" defaultValue={search} autoFocus={Boolean(search)}
               placeholder="Any part of a name" aria-label="Any part of a call’s name" maxLength={128} />
        <button>Search</button>
      </form>
      <div className="columns"><RunningCalls search={search} /><RecordedCallPanel search={search} /></div>
    </>
  );
}

// The other calls whose names contain `name`.
export function SimilarCalls({ name }: { name: string }) {
  const parameters = { search: name, limit: MAX_SIMILAR_CALL_COUNT };
  const running = useQuery<Calls>("calls", parameters, SLOW_REFRESH_INTERVAL_MS).data?.calls ?? [];
  const recorded = useQuery<RecordedCalls>("recorded-calls", parameters, SLOW_REFRESH_INTERVAL_MS).data?.calls ?? [];
  const states = new Map(running.map((call) => [call.name, "running"]));
  for (const call of recorded) states.set(call.name, states.get(call.name) ?? call.state);
  states.delete(name);
  return (
    <div id="similar-calls">
      <Table headers={["Similar name", "State"]} emptyText=""
             rows={[...states].map(([key, state]) => ({ key, cells: [<CallLink name={key} />, <Badge state={state} />] }))} />
      <p><Link to={{ view: "calls", search: name }}>Search all calls for this text</Link></p>
    </div>
  );
}
