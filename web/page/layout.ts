// Where the tiles go. All lengths are CSS pixels.

export interface Box {
  x: number;
  y: number;
  width: number;
  height: number;
}

const ASPECT_RATIO = 16 / 9;
// Beside an enlarged tile. Such a picture gets the lowest simulcast layer.
const MAX_THUMBNAIL_WIDTH = 240;
const MAX_THUMBNAIL_SHARE = 0.3;

interface Arrangement {
  columnCount: number;
  rowCount: number;
  pictureWidth: number;
}

/** Selects the column count that gives the largest pictures. */
function selectArrangement(count: number, width: number, height: number, aspectRatio = ASPECT_RATIO): Arrangement {
  let best = { columnCount: 1, rowCount: count, pictureWidth: 0 };
  for (let columnCount = 1; columnCount <= count; ++columnCount) {
    const rowCount = Math.ceil(count / columnCount);
    const pictureWidth = Math.min(width / columnCount, (aspectRatio * height) / rowCount);
    if (pictureWidth > best.pictureWidth) best = { columnCount, rowCount, pictureWidth };
  }
  return best;
}

/** Centers the rows in `area`. */
function placeCells(count: number, columnCount: number, cell: Box, area: Box): Box[] {
  const top = area.y + (area.height - Math.ceil(count / columnCount) * cell.height) / 2;
  return Array.from({ length: count }, (_, index) => {
    const row = Math.floor(index / columnCount);
    const rowWidth = Math.min(columnCount, count - row * columnCount) * cell.width;
    const x = area.x + (area.width - rowWidth) / 2 + (index % columnCount) * cell.width;
    return { ...cell, x, y: top + row * cell.height };
  });
}

/** Returns `count` boxes of one size. In an upright area they are taller, for upright pictures. */
export function arrangeEqualTiles(count: number, area: Box): Box[] {
  const isUpright = area.height > area.width;
  const { columnCount, rowCount, pictureWidth } = selectArrangement(count, area.width, area.height, isUpright ? 4 / 3 : ASPECT_RATIO);
  const height = isUpright ? area.height / rowCount : pictureWidth / ASPECT_RATIO;
  return placeCells(count, columnCount, { ...area, width: pictureWidth, height }, area);
}

/** Returns a large box, and `thumbnailCount` small ones beside or below it. */
export function arrangeEnlargedTile(thumbnailCount: number, area: Box): Box[] {
  if (thumbnailCount === 0) return [area];
  const isBeside = area.width > 1.4 * area.height;
  const { pictureWidth } = selectArrangement(
    thumbnailCount,
    area.width * (isBeside ? MAX_THUMBNAIL_SHARE : 1),
    area.height * (isBeside ? 1 : MAX_THUMBNAIL_SHARE),
  );
  const width = Math.min(pictureWidth, MAX_THUMBNAIL_WIDTH);
  const cell = { ...area, width, height: width / ASPECT_RATIO };
  if (isBeside) {
    const stripColumnCount = Math.ceil(thumbnailCount / Math.floor(area.height / cell.height + 1e-6));
    const large = { ...area, width: area.width - stripColumnCount * width };
    const strip = { ...area, x: area.x + large.width, width: stripColumnCount * width };
    return [large, ...placeCells(thumbnailCount, stripColumnCount, cell, strip)];
  }
  const stripColumnCount = Math.floor(area.width / width + 1e-6);
  const height = Math.ceil(thumbnailCount / stripColumnCount) * cell.height;
  const large = { ...area, height: area.height - height };
  const strip = { ...area, y: area.y + large.height, height };
  return [large, ...placeCells(thumbnailCount, stripColumnCount, cell, strip)];
}
