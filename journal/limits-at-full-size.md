# The limits of the faster system, at full size

**The question.** With full memory and the full feed, does the main job stay exact and within 2 s for twenty minutes, through a killed worker, beside 400 team views, and with everything at once? Only a quiet host with 32 cores can answer that.
