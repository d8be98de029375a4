using System.Collections.Generic;
using System.Threading;

namespace Skidline
{
    /// <summary>The peers that have been disposed of, and stay on in the background while their races need their votes.</summary>
    public static class Leavers
    {
        sealed class Leaver
        {
            public Thread Thread;
            public Callbacks Callbacks;

            public bool IsStaying => Thread.IsAlive;
            public bool IsForgotten => !IsStaying && (!Callbacks.HasThrown || Callbacks.IsTold);
        }

        static readonly List<Leaver> all = new List<Leaver>();

        /// <summary>Whether there are none. In Unity, have Application.wantsToQuit return this.</summary>
        public static bool AreDone => Find(it => it.IsStaying) == null;

        /// <summary>
        /// Blocks until then, for 80 s at most. Call it before Unity's editor reloads scripts. Once all are gone, it throws
        /// what a leaver's game or transport has thrown, unless another call has.
        /// </summary>
        public static void Wait()
        {
            // The library has no leavers of its own here, but knows whether this thread is in a transport.
            Native.Check(Native.skidline_leavers_wait());
            if (Find(it => it.Thread == Thread.CurrentThread) != null)
                throw new SkidlineException(Code.Busy, "a callback can't wait for its own peer");
            for (Leaver staying; (staying = Find(it => it.IsStaying)) != null;) staying.Thread.Join();
            Find(it => !it.IsStaying && !it.IsForgotten)?.Callbacks.ThrowIfUntold();
        }

        internal static Thread Start(Callbacks callbacks, ThreadStart stay)
        {
            var thread = new Thread(stay) { Name = "skidline leaver" };
            lock (all)
            {
                // Before it is listed: Mono crashes if a thread is joined while it starts.
                thread.Start();
                all.RemoveAll(it => it.IsForgotten);
                all.Add(new Leaver { Thread = thread, Callbacks = callbacks });
            }
            return thread;
        }

        static Leaver Find(System.Predicate<Leaver> match)
        {
            lock (all) return all.Find(match);
        }
    }
}
