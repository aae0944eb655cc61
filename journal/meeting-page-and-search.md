# The meeting page's layout, and the search for calls

**Problem.** Testers who used the pages as newcomers could not enlarge a tile, check a microphone or find a call without its exact name.

## Tiles

CSS grid could not center a last row or size thumbnails beside an enlarged tile, so `layout.ts` computes boxes, which a test checks for 1 to 24 tiles in 36 areas. Elements never move in the document, so no video restarts.
A first version optimized 16:9 pictures everywhere, and put five people on a phone in one column of half its width. Upright areas now use 4:3 cells.

A remembered device id is used only once the browser lists it. Firefox lists devices only while one is open, so the lobby may open the default first. Headless Firefox without a sound card never starts an `AudioContext`, so only Chromium tests the level.

When the page's own gateway is dead, the page asks the others for a token. That needs a CORS header on a route that already refuses every origin but loopback.

## Traces

A browser's path has eleven elements. Narrower labels fit two relays at 1,280 pixels, but no fixed breakpoint fits every path, so a tree measures its overflow and then runs downward.

## Search

| Option | Result |
|---|---|
| SQLite's `LIKE` | It folds only ASCII, and one scan would hold the history's lock for millions of names. |
| A full-text index | A schema change, and more writes for every call |
| Steps of 10,000 names along the time index, folded in C++, for up to 1 s per request (chosen) | No stored format changes. |

Running calls without media are only in the directory. It lists all names, and reads the rosters only of those that match.
