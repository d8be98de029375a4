// A worker that wakes its page each second. The page's own timers run only once a minute when it has been hidden for long.

setInterval(() => postMessage(null), 1000);
