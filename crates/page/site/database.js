// The browser's database, which is on the disk when it says so. The local storage would reach the disk seconds late.

export const outcome = (it) => new Promise((resolve, reject) => Object.assign(it, { onsuccess: () => resolve(it.result), onerror: reject }));

/** Gives a function that makes one request of a store, and waits until it is on the disk. It rejects if storage is refused or full. */
export function storeOf(database, store) {
  let opened;
  return async (request) => {
    opened ??= outcome(Object.assign(indexedDB.open(database), { onupgradeneeded: ({ target }) => target.result.createObjectStore(store) }));
    const transaction = (await opened).transaction(store, "readwrite", { durability: "strict" });
    const made = request(transaction.objectStore(store));
    // Left to itself it commits only once this tab has had its answer, and a frozen tab would keep the database from the rest.
    transaction.commit?.();
    await new Promise((oncomplete, onabort) => Object.assign(transaction, { oncomplete, onabort }));
    return made.result;
  };
}

/** All the keys that begin so. */
export const under = (...key) => IDBKeyRange.bound(key, [...key, []]);

/** Gives `otherwise` if there is no answer in time. A stuck disk gives none, and no error either. */
export const within = (ms, answer, otherwise) => Promise.race([answer, new Promise((resolve) => setTimeout(resolve, ms, otherwise))]);
