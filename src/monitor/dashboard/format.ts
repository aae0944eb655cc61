import type { LossCount } from "./api.js";

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const formatCompact = (count: number) => compactFormat.format(count);
export const formatCount = (count: number) => count.toLocaleString("en");
export const formatQuantity = (count: number, noun: string) =>
  `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatLoss = (count: LossCount) =>
  `${formatCount(count.lost)} of ${formatCount(count.sent)} lost`;

// The relays' own thresholds for a hop.
export const isLossy = (count: LossCount) => count.lost >= 2 && count.loss_percent >= 0.2;

export function formatPercent(percent: number): string {
  if (percent === 0) return "0%";
  return percent < 0.01 ? "<0.01%" : `${percent.toFixed(2)}%`;
}

export function formatDuration(seconds: number): string {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
