type Listener<Arguments extends unknown[]> = (...values: Arguments) => void;

/** `Events` maps each event name to the arguments of its listeners. */
export class Emitter<Events extends { [Name in keyof Events]: unknown[] }> {
  private readonly listeners: { [Name in keyof Events]?: Set<Listener<Events[Name]>> } = {};

  on<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): this {
    this.listeners[name] = new Set(this.listeners[name]).add(listener);
    return this;
  }

  off<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): this {
    this.listeners[name]?.delete(listener);
    return this;
  }

  /** Listeners run after the current state change, so they may throw or call any method. */
  protected emit<Name extends keyof Events>(name: Name, ...values: Events[Name]): void {
    this.listeners[name]?.forEach((listener) => queueMicrotask(() => listener(...values)));
  }
}
