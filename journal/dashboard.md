# A dashboard that cannot look healthy by accident

## Problem

The 0.3.0 dashboard stayed green without a directory majority, with a dead or hung monitor, and while text was
selected. Its full redraw every 2 s lost focus, scroll position and clicks. The causes were structural: only relays were
polled, freshness was one line of header text, and "do not redraw during a selection" was a patch for the redraw.

## Rendering

| Option | Result |
|---|---|
| A DOM patcher of our own | About 40 lines, but keyed moves, focus and form state are exactly where such code is wrong. Not built. |
| Debian's Mithril 1.1.6 or Preact 8.2.5 | From 2017; no types for the first, no browser build of the second |
| Debian's React 18 | Chosen: browser builds and type declarations are packaged. Debian does not minify them, so the binary grows by 850 kB. |

The dashboard became TypeScript in the same step; the JavaScript had no linter or type check.

## Freshness

The first design had one timer for the page. A trace can take several request timeouts, so it would have made the
whole page stale, or the limit would have had to be long. Now each query has its own age, measured from the *start* of its request, and
one component grays out what is over 7 s old. Nothing else renders data. The monitor does the same for its nodes: a report
older than 5 s (4 s for a relay, whose verdicts expire then) is `unknown`, and the banner counts `unknown` as a problem. Only the
classes `up` and `ready` are green, so a state that is added later shows amber.

## Which replica blocks a shard

Each directory node named the peers that *it* could not reach. That is wrong in two cases. A node that is cut off names its two healthy
peers, and told the operator to `systemctl start` them. And when every replica is down, nobody names anybody.
`assess_shards` now combines all replicas' views: a shard is available if any replica says so, which needed the list of available
shards in `/v1/status`, not their count. `status`, the dashboard and the alert print its one result; the alert gets the text as labels.

## Paging the history

An offset shifts while events arrive, and a total count scans a table of up to 1 GiB at each refresh. The cursor is
(`last_seen_at`, id), which the existing index serves. There is no total.

## Wrong guesses

- Wrapping long call names within 14 em kept the columns, but made each row seven lines high. They are cut off instead.
- "≥ 0 lossy links" for totals that miss a relay was unreadable. They say "partial".
