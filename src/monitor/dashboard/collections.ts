export const sumValues = (values: number[]) => values.reduce((sum, value) => sum + value, 0);

// Each group has at least one item.
export function groupItems<Item>(
  items: Item[],
  getKey: (item: Item) => string,
): Map<string, [Item, ...Item[]]> {
  const groups = new Map<string, [Item, ...Item[]]>();
  for (const item of items) {
    const key = getKey(item);
    const group = groups.get(key);
    if (group) group.push(item);
    else groups.set(key, [item]);
  }
  return groups;
}
