// The URL's fragment holds the view and its parameters, so that every view can be linked to.

export type Route = Record<string, string | undefined>;

function formatRoute(route: Route): string {
  const entries = Object.entries(route).filter((entry): entry is [string, string] => !!entry[1]);
  return `#${new URLSearchParams(entries).toString()}`;
}

function subscribeToHash(listener: () => void): () => void {
  addEventListener("hashchange", listener);
  return () => removeEventListener("hashchange", listener);
}

export function useRoute(): Route {
  const hash = React.useSyncExternalStore(subscribeToHash, () => location.hash);
  return Object.fromEntries(new URLSearchParams(hash.slice(1)));
}

export function openRoute(route: Route): void {
  location.hash = formatRoute(route);
}

export function Link({ to, ...properties }: { to: Route } & React.ComponentProps<"a">) {
  return <a href={formatRoute(to)} {...properties} />;
}

export function RelayLink({ name }: { name: string }) {
  return <Link to={{ view: "relay", name }}>{name}</Link>;
}

export function GatewayLink({ name }: { name: string }) {
  return <Link to={{ view: "gateway", name }}>{name}</Link>;
}

// <bdi> keeps a name's direction marks from reordering the text around it.
export function CallLink({ name }: { name: string }) {
  return <Link to={{ view: "call", name }} title={name}><bdi>{name}</bdi></Link>;
}
