import type { LocalTrackPublication } from "./local_track.js";
import { LIMITS } from "./protocol.js";

/**
 * Chooses the track ids of one membership. Every gateway gets them with the offer, so they outlast a
 * move, however old the record is.
 */
export class TrackIdAllocator {
  // The least recently released first, since a receiver may still know an id's previous track.
  private readonly freeIds = Array.from({ length: LIMITS.layers }, (_, id) => id);
  // A publication that replaces one of the same source and format keeps its ids.
  private readonly idsByLayer = new Map<string, number>();

  /** Returns the ids of each publication's layers, and releases all others. */
  assignIds(publications: LocalTrackPublication[]): Map<LocalTrackPublication, number[]> {
    const listLayerKeys = ({ source, track, videoCodec, layerCount }: LocalTrackPublication): string[] =>
      Array.from({ length: layerCount }, (_, layer) =>
        JSON.stringify([source, track.kind, videoCodec, layerCount > 1, layer]),
      );
    const keys = publications.flatMap(listLayerKeys);
    for (const [key, id] of this.idsByLayer) {
      if (keys.includes(key)) continue;
      this.idsByLayer.delete(key);
      this.freeIds.push(id);
    }
    return new Map(
      publications.map((publication) => [publication, listLayerKeys(publication).map((key) => this.assignId(key))]),
    );
  }

  private assignId(key: string): number {
    const id = this.idsByLayer.get(key) ?? this.freeIds.shift();
    if (id === undefined) throw new RangeError(`the publications have more than ${LIMITS.layers} layers`);
    this.idsByLayer.set(key, id);
    return id;
  }
}
