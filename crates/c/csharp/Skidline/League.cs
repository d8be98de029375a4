using System;

namespace Skidline
{
    /// <summary>Which league a player is in, and how, as SkidlineLeagueOptions in skidline.h.</summary>
    public sealed class LeagueOptions
    {
        public string Url, LeagueKey, DataPath, Build, Certificate;
        // Keeps the address from rivals. It is off since a relay adds to the round trip and costs its owner.
        // Turn it on for a player who asks. See `journal/ice.md`.
        public bool HideAddress;
        // Leaves trace.jsonl, at about 1 MB a minute and a hash of each settled state. Turn it on in play tests. See `journal/own-races.md`.
        public bool Trace;
    }

    /// <summary>A request for a race, as SkidlineEntry in skidline.h. All of it is optional.</summary>
    public sealed class Entry
    {
        public string Name, Mode, Region, Token, FriendsCode, Choice;
        public byte Friends;
        public bool GoesFar;
    }

    /// <summary>One player's dealings with one league, for which no call waits. Dispose of it, or the library's threads outlive your code.</summary>
    public sealed unsafe class League : IDisposable
    {
        // The library never gives it out again, so it need not be forgotten, and no thread can see half of it.
        readonly ulong handle;

        /// <summary>Begins to hand in what is in the data folder. If a crash has left a race unfinished, the player is Called to that.</summary>
        public League(LeagueOptions options)
        {
            using (var texts = new Native.Texts(new[] { options.Url, options.LeagueKey, options.DataPath, options.Build, options.Certificate }))
            {
                var native = new Native.LeagueOptions
                {
                    Url = texts.Items[0],
                    LeagueKey = texts.Items[1],
                    DataPath = texts.Items[2],
                    Build = texts.Items[3],
                    Certificate = texts.Items[4],
                    HideAddress = Native.Flag(options.HideAddress),
                    Trace = Native.Flag(options.Trace),
                };
                Native.Check(Native.skidline_league_open(&native, out handle));
            }
        }

        /// <summary>Call it until it is false, at each refresh of the display, in a race too, and on the thread that refreshes the peer.</summary>
        public bool Poll(out Bulletin news)
        {
            fixed (Bulletin* room = &news) Native.Check(Native.skidline_league_poll(handle, room));
            return news.Kind != BulletinKind.None;
        }

        /// <summary>Queues for one race, through any outage. It does nothing in the queue, or with a call that has yet to be polled.</summary>
        public void Queue(Entry entry)
        {
            using (var texts = new Native.Texts(new[] { entry.Name, entry.Region, entry.Token, entry.FriendsCode, entry.Mode, entry.Choice }))
            {
                var native = new Native.Entry
                {
                    Name = texts.Items[0],
                    Region = texts.Items[1],
                    Token = texts.Items[2],
                    FriendsCode = texts.Items[3],
                    Mode = texts.Items[4],
                    Choice = texts.Items[5],
                    Friends = entry.Friends,
                    GoesFar = Native.Flag(entry.GoesFar),
                };
                Native.Check(Native.skidline_league_queue(handle, &native));
            }
        }

        /// <summary>If the league has just made a race, Called comes in place of LeftQueue.</summary>
        public void LeaveQueue() => Native.Check(Native.skidline_league_leave_queue(handle));

        /// <summary>The key by which the league's pages know this player, from the first Ready or Called on.</summary>
        public string Player()
        {
            var hex = stackalloc byte[65];
            Native.Check(Native.skidline_league_player(handle, hex));
            return Native.Text(hex);
        }

        /// <summary>With Seats, all that the race of the last Called is made from.</summary>
        public Call Call()
        {
            Call call;
            Native.Check(Native.skidline_league_call(handle, &call));
            return call;
        }

        public Entrant[] Seats()
        {
            var all = stackalloc Entrant[Skidline.Race.MaxSeats];
            Native.Check(Native.skidline_league_seats(handle, all, (UIntPtr)Skidline.Race.MaxSeats, out var count));
            return new ReadOnlySpan<Entrant>(all, (int)count).ToArray();
        }

        /// <summary>
        /// Joins or rejoins that race, through any router, by default with the call's Config. Refresh it straight away.
        /// Its result is handed in with no further call. If it throws AlreadyOver, queue again.
        /// </summary>
        public Peer Race(Game game, Config? config = null) => new Peer(game, null, null, (Native.Game* its, Native.Transport* none, out ulong peer) =>
        {
            var given = config.GetValueOrDefault();
            return Native.skidline_league_race(handle, its, config.HasValue ? &given : null, out peer);
        });

        /// <summary>Leaves the queue. Closed comes once all that is on the disk is handed in, and so not while the league is down.</summary>
        public void Close() => Native.Check(Native.skidline_league_close(handle));

        /// <summary>Returns at once. What the league has not confirmed is on the disk, and goes the next time.</summary>
        public void Dispose()
        {
            var code = Native.skidline_league_free(handle);
            if (code != Code.BadHandle) Native.Check(code);
        }
    }
}
