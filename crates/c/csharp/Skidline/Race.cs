using System;

namespace Skidline
{
    /// <summary>What comes before and after a race. A call that fails throws a SkidlineException.</summary>
    public static unsafe class Race
    {
        public const int MaxSeats = 12, MaxDatagram = 1200, MaxPayload = 256, NoFrame = -1, NoTeam = 255;

        /// <summary>Draws a secret key into a new file, and gives its public key as a roster has it.</summary>
        public static string CreateKey(string keyPath)
        {
            byte* hex = stackalloc byte[65];
            Native.Check(Native.skidline_create_key(Native.Utf8(keyPath), hex));
            return Native.Text(hex);
        }

        /// <summary>Draws a life for a roster's "first_lives". This process's first join of that race uses it.</summary>
        public static string DrawLife()
        {
            byte* hex = stackalloc byte[17];
            Native.Check(Native.skidline_draw_life(hex));
            return Native.Text(hex);
        }

        public static Config DefaultConfig()
        {
            Native.Check(Native.skidline_default_config(out var config));
            return config;
        }

        /// <summary>Plays the game alone, rolling it back on every frame. `inputs` is given a frame and a seat.</summary>
        public static void CheckDeterminism(Game game, uint frames, Func<int, int, ulong> inputs)
        {
            using (var callbacks = new Callbacks(game) { Inputs = inputs })
            {
                var native = callbacks.NativeGame();
                callbacks.Check(Native.skidline_check_determinism(&native, frames, Callbacks.InputPointer));
            }
        }

        /// <summary>Checks a result file, such as result.json in a data folder, trusting only the roster.</summary>
        public static Statement Verify(string resultPath, string rosterPath)
        {
            Native.Check(Native.skidline_verify(Native.Utf8(resultPath), Native.Utf8(rosterPath), out var statement));
            return statement;
        }

        /// <summary>The same for abandonment.json. That is no result, and any result of the race overrides it.</summary>
        public static Abandoned VerifyAbandonment(string recordPath, string rosterPath)
        {
            Native.Check(Native.skidline_verify_abandonment(Native.Utf8(recordPath), Native.Utf8(rosterPath), out var abandoned));
            return abandoned;
        }
    }
}
