// What outlasts a reload. Without storage, as when the browser forbids it or it is full, nothing does.

/** The scope "tab" ends with the tab. */
type Scope = "tab" | "browser";

function getStorage(scope: Scope): Storage {
  return scope === "tab" ? sessionStorage : localStorage;
}

export function readSetting(scope: Scope, name: string): string {
  try {
    return getStorage(scope).getItem(name) ?? "";
  } catch {
    return "";
  }
}

export function saveSetting(scope: Scope, name: string, value: string): void {
  try {
    getStorage(scope).setItem(name, value);
  } catch {
    // The setting holds until the reload.
  }
}
