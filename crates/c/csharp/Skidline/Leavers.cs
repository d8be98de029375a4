using System.Collections.Generic;
using System.Threading;

namespace Skidline
{
    /// <summary>The peers that have been disposed of, and stay on in the background while their races need their votes.</summary>
    public static class Leavers
    {
        static readonly List<Thread> threads = new List<Thread>();

        /// <summary>Whether there are none. In Unity, have Application.wantsToQuit return this.</summary>
        public static bool AreDone => Staying() == null;

        /// <summary>Blocks until then, for 80 s at most. Call it before Unity's editor reloads scripts.</summary>
        public static void Wait()
        {
            for (var thread = Staying(); thread != null; thread = Staying()) thread.Join();
        }

        internal static Thread Start(ThreadStart stay)
        {
            var thread = new Thread(stay) { Name = "skidline leaver" };
            thread.Start();
            lock (threads)
            {
                threads.RemoveAll(it => !it.IsAlive);
                threads.Add(thread);
            }
            return thread;
        }

        static Thread Staying()
        {
            lock (threads) return threads.Find(it => it.IsAlive);
        }
    }
}
