// The parts of Node.js that the tests use. The compiler of the build has no types for it.
declare module "node:test" {
  export function test(name: string, run: () => Promise<void> | void): void;
}

declare module "node:assert/strict" {
  export function deepEqual<Value>(actual: Value, expected: Value): void;
  export function ok(value: boolean, message: string): void;
  export function throws(run: () => unknown, expected: object): void;
}
