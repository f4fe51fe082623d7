package nearjoin.verdicts.findings;

import java.util.List;
import nearjoin.verdicts.model.Subject;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A record whose confirmation as a duplicate has lapsed.
 *
 * @param other one that it is paired with if it is reopened. Otherwise, if one is known, a former
 *     partner on which the outcome rests
 * @param records how many the verdict was about
 * @param rules one that pairs the two if it is reopened, and otherwise those that had paired them
 */
public record FormerFinding(
    Subject.Name record,
    Subject.@Nullable Name other,
    int records,
    Verdict verdict,
    List<String> rules,
    Outcome outcome) {}
