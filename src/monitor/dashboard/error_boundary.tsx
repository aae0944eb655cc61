import { Notice } from "./elements.js";

type Props = React.PropsWithChildren<{ route: string }>;
interface State {
  route: string;
  error?: string;
}

/** Confines an error of a view to that view, until `route` changes. React would blank the page. */
export class ErrorBoundary extends React.Component<Props, State> {
  override state: State = { route: this.props.route };

  static getDerivedStateFromError(error: unknown): Partial<State> {
    return { error: String(error) };
  }

  static getDerivedStateFromProps({ route }: Props, state: State): State {
    return route === state.route ? state : { route, error: undefined };
  }

  override render(): React.ReactNode {
    const { error } = this.state;
    return error === undefined ? this.props.children : <Notice>This view has failed: {error}</Notice>;
  }
}
