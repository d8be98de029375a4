using System;

namespace Skidline
{
    /// <summary>What a racer sends to spectators, who can learn its address. Make it before the peer's first refresh.</summary>
    public sealed unsafe class Feed : IDisposable
    {
        readonly ulong handle;

        Feed(Peer peer, string introducer, string listen, uint holdBackMs) =>
            Native.Check(Native.skidline_feed_open(peer.Handle, Native.Utf8(introducer), Native.Utf8(listen), holdBackMs, out handle));

        /// <summary>To spectators behind any router, through a `skidline serve`. Nothing goes out until it is `holdBackMs` old.</summary>
        public static Feed Through(Peer peer, string introducer, uint holdBackMs = 0) => new Feed(peer, introducer, null, holdBackMs);

        /// <summary>The same from an "IP:PORT" that they can reach.</summary>
        public static Feed At(Peer peer, string listen, uint holdBackMs = 0) => new Feed(peer, null, listen, holdBackMs);

        /// <summary>The link for spectators. It is empty once the race is done, and they have had some seconds to get its end.</summary>
        public string Link() => Native.Text(handle, Native.skidline_feed_link);

        /// <summary>Stops it at once. Do that when its link is empty, or else as the next race begins.</summary>
        public void Dispose()
        {
            var code = Native.skidline_feed_free(handle);
            if (code != Code.BadHandle) Native.Check(code);
        }
    }

    /// <summary>Someone with no seat, who trusts only a link.</summary>
    public sealed unsafe class Spectator : IDisposable
    {
        readonly Callbacks callbacks;
        Callbacks games;
        byte[] previous = new byte[0], current = new byte[0];
        ulong handle;

        /// <summary>`makeGame` is given the Rules that a quorum has started with, inside a refresh. It gives null if they are another game's.</summary>
        public Spectator(string link, Func<string, Game> makeGame, bool feedsNobody = false)
        {
            callbacks = new Callbacks(null) { Maker = rules => Make(makeGame(rules)) };
            fixed (byte* text = Native.Utf8(link))
            {
                var options = callbacks.NativeSpectator(text, feedsNobody);
                var code = Native.skidline_spectator_open(&options, out handle);
                if (code != Code.Ok) callbacks.Dispose();
                Native.Check(code);
            }
        }

        /// <summary>The state to draw, as of the last refresh, if that said HasState.</summary>
        public ReadOnlySpan<byte> Current => current;

        /// <summary>The state before it, to interpolate from by the refresh's Fraction.</summary>
        public ReadOnlySpan<byte> Previous => previous;

        /// <summary>Call it at each refresh of the display, until it is Done. It throws what the game has thrown.</summary>
        public Sight Refresh()
        {
            var code = Native.skidline_spectator_refresh(handle, out var sight);
            games?.Check(Code.Ok);
            callbacks.Check(code);
            if (!sight.HasState) return sight;
            fixed (byte* from = previous, to = current)
                Native.Check(Native.skidline_spectator_states(handle, from, to, (UIntPtr)current.Length));
            return sight;
        }

        /// <summary>What the result proves, once the status is Over.</summary>
        public Statement Result()
        {
            Native.Check(Native.skidline_spectator_result(handle, out var statement));
            return statement;
        }

        public void Dispose()
        {
            callbacks.End(ref handle, Native.skidline_spectator_free);
            games?.Dispose();
        }

        Callbacks Make(Game game)
        {
            if (game == null) return null;
            previous = new byte[game.StateSize];
            current = new byte[previous.Length];
            return games = new Callbacks(game);
        }
    }
}
