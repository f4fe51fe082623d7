package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;

/**
 * A second copy of the whole program from which some calls have been cut out. The shipped classes
 * have no switch for this.
 */
final class Mutant extends ClassLoader {
  /**
   * Which calls to cut out.
   *
   * @param caller the start of the names of the classes that lose them
   * @param method the full name of a method. If it has a result, that is false or an empty stream
   */
  record Cut(String caller, String method) {
    static Cut everywhere(String method) {
      return new Cut("", method);
    }
  }

  private final List<Cut> cuts;
  private final Set<Cut> made = ConcurrentHashMap.newKeySet();

  Mutant(Cut... cuts) {
    super(Mutant.class.getClassLoader());
    this.cuts = List.of(cuts);
  }

  /** Runs this copy of the trial. */
  String run(Class<? extends Callable<String>> trial) throws Exception {
    var constructor = loadClass(trial.getName()).getDeclaredConstructor();
    constructor.setAccessible(true);
    FutureTask<?> task = new FutureTask<>((Callable<?>) constructor.newInstance());
    Thread thread = new Thread(task);
    thread.setContextClassLoader(this);
    thread.start();
    String outcome = (String) task.get();
    assertThat(made).as("the cuts that found a call").containsAll(cuts);
    return outcome;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    // Ratis finds our classes by name, so it needs a copy of its own too.
    if (!name.startsWith("nearjoin.") && !name.startsWith("org.apache.ratis.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded == null ? findClass(name) : loaded;
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          name.startsWith("nearjoin.") ? mutate(name, in.readAllBytes()) : in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] mutate(String name, byte[] original) {
    ClassFile format = ClassFile.of();
    return format.transformClass(
        format.parse(original),
        ClassTransform.transformingMethodBodies((code, element) -> copy(name, code, element)));
  }

  private boolean isCut(String caller, InvokeInstruction call) {
    String method = call.owner().asInternalName().replace('/', '.') + "." + call.name();
    List<Cut> matching =
        cuts.stream()
            .filter(cut -> caller.startsWith(cut.caller) && method.equals(cut.method))
            .toList();
    made.addAll(matching);
    return !matching.isEmpty();
  }

  private void copy(String caller, CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call && isCut(caller, call)) {
      dropArguments(code, call);
      giveNothing(code, call.typeSymbol().returnType());
    } else {
      code.with(element);
    }
  }

  private static void giveNothing(CodeBuilder code, ClassDesc type) {
    if (type.equals(ConstantDescs.CD_boolean)) {
      code.iconst_0();
    } else if (!type.equals(ConstantDescs.CD_void)) {
      code.invokestatic(type, "empty", MethodTypeDesc.of(type), true);
    }
  }

  private static void dropArguments(CodeBuilder code, InvokeInstruction call) {
    for (ClassDesc argument : call.typeSymbol().parameterList().reversed()) {
      if (TypeKind.from(argument).slotSize() == 2) {
        code.pop2();
      } else {
        code.pop();
      }
    }
    if (call.opcode() != Opcode.INVOKESTATIC) {
      code.pop();
    }
  }
}
